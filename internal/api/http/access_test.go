package http

import (
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"

	"github.com/hulvane/epilog/test/accesstest"
)

const ownRuleSet = `{"rule_set":{"prefix":"own/","complete":true,"confirmed":{"all":true}},` +
	`"ops":[{"op":"put","key":"own/key","value":"1"}]}`

const (
	ownRollout = `POST /v1/txn {"ops":[{"op":"put","key":"own/staged","value":"1"}],` +
		`"rule_set":{"prefix":"own/","complete":true,"confirmed":{"all":true},"rollout":{"only":["ring=canary"]}}}`
	ownRolloutChange = `{"prefix":"own/","id":ROLLOUT_ID}`
)

var indexPattern = regexp.MustCompile(`"index":([0-9]+)`)

// accessTable runs in order, so a row may depend on the effect of an earlier one. ROLLOUT_ID stands for the index
// of the last ownRollout.
var accessTable = []struct {
	needed  accesstest.Right
	request string
}{
	{accesstest.Public, "GET /openapi.json"},
	{accesstest.Public, "GET /healthz"},
	{accesstest.Public, "GET /readyz"},
	{accesstest.Status, "GET /v1/status"},
	{accesstest.Roster, "GET /v1/fleet/status"},
	{accesstest.Roster, "GET /v1/fleet/wait?index=2&render_prefix="},
	{accesstest.ReadAll, "GET /v1/fleet/wait?index=2&render_prefix=z"},
	{accesstest.Roster, "GET /v1/sites"},
	{accesstest.Roster, "GET /v1/revocations"},
	{accesstest.Roster, "GET /v1/limits"},
	{accesstest.Roster, "GET /v1/members"},
	{accesstest.WriteAny, "GET /v1/deadline"},
	{accesstest.ReadAny, "GET /v1/caller"},
	{accesstest.ReadAny, "GET /v1/guards"},
	{accesstest.ReadAny, "GET /v1/freezes"},
	{accesstest.ReadAny, "GET /v1/versioned"},

	{accesstest.Read, "GET /v1/kv/own/key"},
	{accesstest.Read, "HEAD /v1/kv/own/key"},
	{accesstest.Read, "GET /v1/explain/own/key"},
	{accesstest.Read, `POST /v1/read {"keys":["own/key"]}`},
	{accesstest.ReadAll, `POST /v1/read {"keys":["own/key","public"]}`},
	{accesstest.Read, "GET /v1/scan?prefix=own/&limit=2"},
	{accesstest.Read, "GET /v1/scan?prefix=own/&index=3&versions=true"},
	{accesstest.ReadAll, "GET /v1/scan?prefix=own"},
	{accesstest.ReadAll, "GET /v1/scan?cursor=" + encodeCursor(3, 0, []byte("own/"), "")},
	{accesstest.Read, "GET /v1/keys?prefix=own/&after=a"},
	{accesstest.Read, "GET /v1/keys?prefix=own/&before=zz"},
	{accesstest.ReadAll, "GET /v1/keys?after=own/"},
	{accesstest.Read, "GET /v1/match/prefix?prefix=own/&subject=key"},
	{accesstest.ReadAll, "GET /v1/match/prefix?prefix=&subject=own/key"},
	{accesstest.Read, "GET /v1/match/cidr?prefix=own/&address=10.0.0.1"},
	{accesstest.Read, "GET /v1/authorize?deny=own/&address=192.0.2.1"},
	{accesstest.ReadAll, "GET /v1/authorize?deny=own/&allow=public/&address=192.0.2.1"},
	{accesstest.Read, "GET /v1/watch?prefix=own/&from_index=2"},
	{accesstest.Read, "HEAD /v1/watch?prefix=own/&progress_only=true"},
	{accesstest.ReadAll, "GET /v1/watch?from_index=2"},
	{accesstest.Read, "GET /v1/history?prefix=own/&count_deleted=true"},
	{accesstest.ReadAll, "GET /v1/history"},
	{accesstest.Read, "GET /v1/ruleset?prefix=own/&removed_since=1&removed_start=a"},
	{accesstest.ReadAll, "GET /v1/ruleset?prefix=&removed_since=1"},
	{accesstest.Read, "GET /v1/ruleset/rollback?prefix=own/&to=2&changes=true"},
	{accesstest.ReadAll, "GET /v1/ruleset/rollback?prefix=own&to=2&changes=true"},
	{accesstest.Read, "POST /v1/ruleset/check " + ownRuleSet},
	{accesstest.ReadAll, `POST /v1/ruleset/check {"rule_set":{"prefix":"own","complete":true},"ops":[]}`},
	{accesstest.Read, `PUT /v1/renderers {"output":"host:/own","prefix_base64":"b3duLw==","index":2}`},
	{accesstest.ReadAll, `PUT /v1/renderers {"output":"host:/wide","prefix_base64":"b3du","index":2}`},
	{accesstest.WriteAll, "DELETE /v1/renderers?output=host:/other"},

	{accesstest.Write, "PUT /v1/kv/own/key 2"},
	{accesstest.Write, "DELETE /v1/kv/own/key"},
	{accesstest.Write, "POST /v1/txn " + ownRuleSet},
	{accesstest.WriteAll, `POST /v1/txn {"ops":[],"rule_set":{"prefix":"own","rollback_to":"3","confirmed":{"all":true}}}`},
	{accesstest.Write, `POST /v1/txn {"ops":[{"op":"replace_prefix","key":"own/"}],"keep_versions":"own/"}`},
	{accesstest.WriteAll, `POST /v1/txn {"ops":[{"op":"delete_prefix","key":"own"}]}`},
	{accesstest.WriteAll, `POST /v1/txn {"ops":[{"op":"delete","key":"own/key"},{"op":"delete","key":"public"}]}`},
	{accesstest.WriteAll, `POST /v1/txn {"ops":[{"op":"delete","key":"own/key"}],"conditions":[{"key":"public","mod_index":0}]}`},
	{accesstest.WriteAll, `POST /v1/txn {"ops":[{"op":"delete","key":"own/key"}],"conditions":[{"prefix":"public/","unchanged_since":2}]}`},
	{accesstest.WriteAll, `POST /v1/txn {"ops":[],"keep_versions":"public/"}`},
	{accesstest.Admin, `POST /v1/txn {"ops":[{"op":"delete","key":"own/key"}],"override":true}`},
	{accesstest.Own, `POST /v1/txn {"ops":[],"freeze":[{"prefix":"own/frozen/"}]}`},

	{accesstest.Admin, "GET /v1/audit"},
	{accesstest.Backup, "GET /v1/backup"},
	{accesstest.Backup, "GET /v1/archive/log"},
	{accesstest.Backup, "GET /v1/archive/checkpoint"},
	{accesstest.Follow, "POST /v1/follow/poll {}"},
	{accesstest.Follow, `POST /v1/follow/chunks {"chunks":[]}`},
	{accesstest.Follow, "POST /v1/follow/checkpoint {}"},
	{accesstest.Follow, `POST /v1/follow/fleet {"method":"status"}`},
	{accesstest.Admin, "POST /v1/fleet/verify"},
	{accesstest.Admin, `POST /v1/sites {"items":[{"name":"site-1","region":"r","address":"site-1.invalid:7000"}]}`},
	{accesstest.Admin, `POST /v1/sites/site-1/maintenance {"enabled":true}`},
	{accesstest.Admin, `POST /v1/sites/site-1/labels {"labels":{"ring":"canary"}}`},
	{accesstest.Write, ownRollout},
	{accesstest.Write, "POST /v1/rollouts/promote " + ownRolloutChange},
	{accesstest.Write, "POST /v1/rollouts/abort " + ownRolloutChange},
	{accesstest.Write, ownRollout},
	{accesstest.Write, "POST /v1/rollouts/finish " + ownRolloutChange},
	{accesstest.Write, `POST /v1/txn {"only":["ring=canary"],"ops":[{"op":"put","key":"own/key","value":"1"}]}`},
	{accesstest.WriteAll, `POST /v1/txn {"only":["ring=canary"],"ops":[{"op":"put","key":"public","value":"1"}]}`},
	{accesstest.ReadAny, "GET /v1/rollouts"},
	{accesstest.ReadAny, "GET /v1/overrides"},
	{accesstest.Admin, `POST /v1/limits {"changes_per_second":4000}`},
	{accesstest.Admin, `POST /v1/sites/site-1/revoke {"issued_before":"2020-01-01T00:00:00Z"}`},
	{accesstest.Admin, "DELETE /v1/sites/site-1"},
	{accesstest.Admin, "GET /v1/tokens"},
	{accesstest.Admin, `POST /v1/tokens {"name":"new","admin":true}`},
	{accesstest.Admin, "POST /v1/tokens/new/rotate {}"},
	{accesstest.Admin, "DELETE /v1/tokens/new/previous"},
	{accesstest.Admin, "DELETE /v1/tokens/new"},
	{accesstest.Own, `POST /v1/guards {"prefix":"own/"}`},
	{accesstest.Own, "DELETE /v1/guards?prefix=own/"},
	{accesstest.Own, `POST /v1/freezes {"prefix":"own/"}`},
	{accesstest.Own, "DELETE /v1/freezes?prefix=own/"},
	{accesstest.Own, `POST /v1/versioned {"prefix":"own/marked/"}`},
	{accesstest.Own, "DELETE /v1/versioned?prefix=own/marked/"},
	{accesstest.Admin, `POST /v1/txn {"ops":[],"freeze":[{"prefix":"own"}]}`},
	{accesstest.Admin, "DELETE /v1/freezes?prefix=own"},
	{accesstest.Admin, `POST /v1/guards {"prefix":"own"}`},
	{accesstest.Admin, "DELETE /v1/guards?prefix=own"},
	{accesstest.Admin, `POST /v1/versioned {"prefix":"public/"}`},
	{accesstest.Admin, "DELETE /v1/versioned?prefix=public/"},
	{accesstest.Admin, `POST /v1/members {"action":"transfer","name":"voter-1"}`},
}

func TestEachEndpointAgainstEachCaller(t *testing.T) {
	accesstest.RunForEachCaller(t, func(t *testing.T, caller *accesstest.Caller) {
		server := httptest.NewServer(New(Config{Service: caller.Service, IsLoopback: caller.IsLoopback}))
		defer server.Close()
		caller.SeedOverlays(t)
		rolloutID := "1"
		for _, row := range accessTable {
			caller.CheckRequest(t, row.request, row.needed, func() (accesstest.Outcome, string) {
				request := strings.ReplaceAll(row.request, "ROLLOUT_ID", rolloutID)
				outcome, text := caller.SendHTTP(t, server.URL, request)
				if match := indexPattern.FindStringSubmatch(text); row.request == ownRollout && match != nil {
					rolloutID = match[1]
				}
				return outcome, text
			})
		}
	})
}

func TestAccessTableHasEveryEndpoint(t *testing.T) {
	handler := New(Config{})
	var endpoints, covered []string
	for _, listed := range handler.routes {
		endpoints = append(endpoints, listed.method+" "+listed.pattern)
	}
	for _, row := range accessTable {
		fields := strings.Fields(row.request)
		matched, err := handler.findRoute(&exchange{
			request: httptest.NewRequest(fields[0], fields[1], nil), writer: httptest.NewRecorder(),
		})
		if err != nil {
			t.Fatalf("%s: %v", row.request, err)
		}
		covered = append(covered, matched.method+" "+matched.pattern)
	}
	accesstest.RequireRows(t, endpoints, covered)
}
