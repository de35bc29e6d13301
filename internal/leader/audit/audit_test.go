package audit

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/kv/kvtest"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

// testLog commits requests to a model, one each second.
type testLog struct {
	state kvtest.Model
	index uint64
}

func (l *testLog) commitRequest(author string, request txn.Request) {
	l.index++
	draft := DescribeCommit(l.state, &request, author, request.Ops)
	auditOps := draft.BuildOps(l.state, l.index, int64(l.index)*int64(time.Second))
	l.state = l.state.ApplyOps(l.index, slices.Concat(request.Ops, auditOps))
}

func (l *testLog) commitOps(ops ...kv.Op) { l.commitRequest("admin", txn.Request{Ops: ops}) }

// listChanges returns one line for each change, oldest first.
func (l *testLog) listChanges(t *testing.T, filter system.AuditFilter) (lines []string) {
	t.Helper()
	listing, err := List(l.state, filter)
	testutil.RequireNoError(t, err)
	for _, entry := range slices.Backward(listing.Entries) {
		for _, change := range entry.Changes {
			lines = append(lines, fmt.Sprintf("%d %s|%s|%s", entry.Index, change.Action, change.Subject, change.Detail))
		}
	}
	return lines
}

func TestEntriesDescribeCommits(t *testing.T) {
	log, put := &testLog{}, kv.Op{Key: []byte("block/a"), Value: []byte("private value")}
	token := system.Token{Name: "bot", SecretHash: "hash", WritePrefixes: []string{"routes/"}}
	log.commitOps(put)
	log.commitOps(system.Tokens.Put("hash", token), system.Guards.Put("block/", system.Guard{MaxAddPercent: new(5)}))
	log.commitOps(system.Guards.Put("block/", system.Guard{MaxAddPercent: new(90), NetworkKeys: true}))
	log.commitOps(system.Guards.Delete("block/"), system.Tokens.Delete("hash"), system.Freezes.Delete("absent/"))
	log.commitOps(system.Sites.Put("fra", system.Site{Name: "fra", Address: "a:1"}))
	log.commitOps(system.Sites.Put("fra", system.Site{Name: "fra", Address: "a:1", Retired: true}))
	log.commitRequest("oncall", txn.Request{Override: true, Ops: []kv.Op{put, kv.DeletePrefix(kv.User, []byte("r"))}})
	log.commitRequest("ci", txn.Request{
		Ops:         []kv.Op{put, versions.BuildMarkOp([]byte("block/"))},
		Publication: &txn.Publication{Prefix: []byte("block/"), RestoredIndex: 1},
	})
	log.commitOps(versions.BuildUnmarkOps([]byte("block/"))...)
	all := []string{
		`2 token create|bot|write_prefixes=["routes/"]`,
		`2 guard set|block/|max_add_percent=5`,
		`3 guard set|block/|max_add_percent=5->90 network_keys=unset->true`,
		`4 token revoke|bot|write_prefixes=["routes/"]`,
		`4 guard remove|block/|max_add_percent=90 network_keys=true`,
		`5 site add|fra|address="a:1"`,
		`6 site retire|fra|retired=unset->true`,
		`7 put|block/a|`,
		`7 delete range|r|`,
		`8 rollback|block/|to=1 puts=1 deletes=0`,
		`9 history unmark|block/|`,
	}
	for filter, expected := range map[system.AuditFilter][]string{
		{}:                       all,
		{Since: time.Unix(8, 0)}: all[9:],
		{Author: "oncall"}:       all[7:9],
		{Prefix: "routes/api"}:   slices.Concat(all[:2], all[3:5], all[7:9]),
		{Prefix: "other/"}:       nil,
	} {
		if actual := log.listChanges(t, filter); !slices.Equal(actual, expected) {
			t.Errorf("changes for %+v = %q, expected %q", filter, actual, expected)
		}
	}
}

func TestOverriddenKeysAreNamedAndSelectedExactly(t *testing.T) {
	log := &testLog{}
	for _, key := range []string{"block/a", "block/ab/1", "m\xfc/1"} {
		log.commitRequest("oncall", txn.Request{Override: true, Ops: []kv.Op{{Key: []byte(key)}}})
	}
	for prefix, expected := range map[string]string{"block/ab/": "2 put|block/ab/1|", "m\xfc": `3 put|"m\xfc/1"|`} {
		if actual := log.listChanges(t, system.AuditFilter{Prefix: prefix}); !slices.Equal(actual, []string{expected}) {
			t.Errorf("changes under %q = %q, expected %q", prefix, actual, expected)
		}
	}
}

func TestEachClassKeepsItsOwnSize(t *testing.T) {
	log := &testLog{}
	log.commitOps(system.Freezes.Put("block/", system.Freeze{}))
	const commitCount = 100
	for range commitCount {
		log.commitRequest("ci", txn.Request{
			Message: strings.Repeat("m", MaxClassSize/32), Ops: []kv.Op{versions.BuildMarkOp([]byte("block/"))},
		})
	}
	size := 0
	for item := range log.state.Scan(kv.System, kv.PrefixRange(entries.Key(string(classRuleSet)))) {
		size += len(item.Key) + len(item.Value)
	}
	listing, err := List(log.state, system.AuditFilter{})
	listed, completeSince := listing.Entries, listing.CompleteSince
	testutil.RequireNoError(t, err)
	if size > MaxClassSize || len(listed) != 32 || listed[0].Index != commitCount+1 || listed[31].Index != 1 ||
		!completeSince.Equal(listed[30].Time) {
		t.Errorf("%d entries in %d bytes, complete since %v; expected the newest 31 and the freeze", len(listed), size,
			completeSince)
	}
}

func TestEntryIsBounded(t *testing.T) {
	const siteCount = 10_000
	var ops []kv.Op
	for i := range siteCount {
		name := fmt.Sprint("site-", i)
		ops = append(ops,
			system.Sites.Put(name, system.Site{Name: name, Address: name + ".example:7000", Region: "eu"}))
	}
	draft := DescribeCommit(kvtest.Model{}, &txn.Request{}, "admin", ops)
	size, listedCount := draft.BuildOps(kvtest.Model{}, 2, 0)[0].Size(), len(draft.entry.Changes)
	if size > maxChangesSize*5/4 || listedCount < 1000 || listedCount+draft.entry.OmittedCount != siteCount {
		t.Errorf("%d bytes list %d sites and omit %d", size, listedCount, draft.entry.OmittedCount)
	}
}

func TestDetailShowsALateDifferenceOfALongField(t *testing.T) {
	log, networks := &testLog{}, slices.Repeat([]string{"198.18.0.0/24"}, 300)
	log.commitOps(system.Guards.Put("block/", system.Guard{Protect: slices.Concat(networks, []string{"192.0.2.1"})}))
	log.commitOps(system.Guards.Put("block/", system.Guard{Protect: networks}))
	line := log.listChanges(t, system.AuditFilter{})[1]
	if !strings.Contains(line, "protect=...") || !strings.Contains(line, `"192.0.2.1"]->...`) {
		t.Errorf("change = %q, expected the removed network", line)
	}
}

func TestPrefixSelectsWhatLetsFollowersCopyIt(t *testing.T) {
	log := &testLog{}
	site := system.Site{Name: "pop", IsFollower: true, Prefixes: []string{"routes/"}}
	log.commitOps(system.Tokens.Put("a", system.Token{Name: "all", Join: "fra"}))
	log.commitOps(system.Tokens.Put("b", system.Token{Name: "routes", Join: "fra", JoinPrefixes: []string{"routes/"}}))
	log.commitOps(system.Sites.Put("pop", site))
	site.Prefixes = nil
	log.commitOps(system.Sites.Put("pop", site))
	site.Maintenance = true
	log.commitOps(system.Sites.Put("pop", site))
	expected := []string{`1 token create|all|join="fra"`, `4 site update|pop|prefixes=["routes/"]->unset`}
	if actual := log.listChanges(t, system.AuditFilter{Prefix: "secrets/"}); !slices.Equal(actual, expected) {
		t.Errorf("changes under secrets/ = %q, expected %q", actual, expected)
	}
}
