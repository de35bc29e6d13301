package scale_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/test/testcluster"
)

const ok, tooLarge, overloaded = http.StatusOK, http.StatusRequestEntityTooLarge, http.StatusTooManyRequests

// limitRequest is a request at one of the limits that the manual states.
type limitRequest struct {
	name, route string
	// body gets a prefix that no other request uses.
	body           func(prefix string) io.Reader
	expectedStatus int
}

// joinElements returns the text head, then count results of format as the elements of its last array.
func joinElements(head string, count int, format func(number int) string) io.Reader {
	var text strings.Builder
	text.WriteString(head)
	for number := range count {
		if number > 0 {
			text.WriteByte(',')
		}
		text.WriteString(format(number))
	}
	return strings.NewReader(text.String() + "]}")
}

func buildPutsBody(members string, count, valueSize int) func(prefix string) io.Reader {
	value := strings.Repeat("v", valueSize)
	return func(prefix string) io.Reader {
		head := `{` + strings.ReplaceAll(members, "PREFIX", prefix) + `"ops":[`
		return joinElements(head, count, func(number int) string {
			return fmt.Sprintf(`{"op":"put","key":"%s%07d","value":"%s"}`, prefix, number, value)
		})
	}
}

func buildFreezesBody(reasonSize int) func(prefix string) io.Reader {
	reason := strings.Repeat("r", reasonSize)
	return func(prefix string) io.Reader {
		return joinElements(`{"ops":[],"freeze":[`, 10_000, func(number int) string {
			return fmt.Sprintf(`{"prefix":"%s%05d/","reason":"%s"}`, prefix, number, reason)
		})
	}
}

func buildFixedBody(text string) func(prefix string) io.Reader {
	return func(prefix string) io.Reader { return strings.NewReader(strings.ReplaceAll(text, "PREFIX", prefix)) }
}

// listLimitRequests covers each record that a token can create. The rule set "team/set/" is too large for the
// leader to replace, and was empty at markIndex.
func listLimitRequests(markIndex uint64) []limitRequest {
	const publication = `"rule_set":{"prefix":"PREFIX","complete":true,"confirmed":{"all":true}},`
	const wholeSet = `"rule_set":{"prefix":"team/set/","confirmed":{"all":true},`
	schema := `{\"description\":\"` + strings.Repeat("d", 1_000_000) + `\"}`
	longMark := `{"prefix":"PREFIX` + strings.Repeat("k", 4000) + `"}`
	emptyPublication := `{` + wholeSet + `"complete":true},"ops":[]}`
	const prefixDeletion = `{"ops":[{"op":"delete_prefix","key":"team/set/"}]}`
	rollback := fmt.Sprintf(`{%s"rollback_to":"%d"},"ops":[]}`, wholeSet, markIndex)
	return []limitRequest{
		{"most operations", "POST /v1/txn", buildPutsBody("", kv.MaxTransactionOps, 1), tooLarge},
		{"most bytes", "POST /v1/txn", buildPutsBody("", 15, kv.MaxValueSize), tooLarge},
		{"large transaction", "POST /v1/txn", buildPutsBody("", 170_000, 1), ok},
		{"large publication", "POST /v1/txn", buildPutsBody(publication, 60_000, 600), ok},
		{"largest value", "PUT /v1/kv/*", buildFixedBody(strings.Repeat("v", kv.MaxValueSize)), ok},
		{"most conditions", "POST /v1/txn", func(prefix string) io.Reader {
			return joinElements(`{"ops":[],"conditions":[`, txn.MaxConditions, func(number int) string {
				return fmt.Sprintf(`{"key":"%s%05d","mod_index":0}`, prefix, number)
			})
		}, ok},
		{"freezes over the quota", "POST /v1/txn", buildFreezesBody(2000), tooLarge},
		{"most freezes", "POST /v1/txn", buildFreezesBody(500), ok},
		{"freeze over the quota", "POST /v1/freezes", buildFixedBody(`{"prefix":"PREFIX"}`), tooLarge},
		{"largest guard", "POST /v1/guards", buildFixedBody(`{"prefix":"PREFIX","schema":"` + schema + `"}`), ok},
		{"longest mark", "POST /v1/versioned", buildFixedBody(longMark), ok},
		{"overrides", "POST /v1/txn", buildPutsBody(`"only":["site=replica-1"],`, 10_000, 100), ok},
		{"rollout", "POST /v1/txn", buildPutsBody(strings.Replace(publication, "}}",
			`},"rollout":{"only":["site=replica-1"]}}`, 1), 60_000, 100), ok},
		{"empty publication", "POST /v1/txn", buildFixedBody(emptyPublication), tooLarge},
		{"prefix deletion", "POST /v1/txn", buildFixedBody(prefixDeletion), tooLarge},
		{"rollback", "POST /v1/txn", buildFixedBody(rollback), tooLarge},
	}
}

func sendRoute(ctx context.Context, node *devcluster.Node, token, route string, body io.Reader) (int, string) {
	method, path, _ := strings.Cut(route, " ")
	request, _ := http.NewRequestWithContext(ctx, method, "http://"+node.HTTP+path, body)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := testutil.HTTPClient.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	head, _ := io.ReadAll(io.LimitReader(response.Body, 400))
	_, _ = io.Copy(io.Discard, response.Body)
	return response.StatusCode, string(head)
}

// listRoutesWithBody returns each POST and PUT of the node's own description, so that a new route is covered too.
func listRoutesWithBody(t *testing.T, node *devcluster.Node) (routes []string) {
	response, err := testutil.HTTPClient.Get("http://" + node.HTTP + "/openapi.json")
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	var description struct {
		Paths map[string]map[string]json.RawMessage
	}
	testutil.RequireNoError(t, json.NewDecoder(response.Body).Decode(&description))
	for path, methods := range description.Paths {
		for _, method := range []string{http.MethodPost, http.MethodPut} {
			if methods[strings.ToLower(method)] != nil {
				routes = append(routes, method+" "+strings.NewReplacer("{", "", "}", "").Replace(path))
			}
		}
	}
	if len(routes) == 0 {
		t.Fatal("the description has no route with a body")
	}
	return routes
}

func TestNoRequestAtItsLimitStopsASmallLeader(t *testing.T) {
	const limitMiB = 320
	cluster := testcluster.Start(t, 1, 1)
	leader, replica, admin := cluster.Nodes[0], cluster.Nodes[1], cluster.NewClient()
	team, err := admin.CreateToken(t.Context(), client.Token{Name: "team", OwnedPrefixes: []string{"team/"}})
	testutil.RequireNoError(t, err)
	markIndex, err := admin.MarkVersioned(t.Context(), "team/set/")
	testutil.RequireNoError(t, err)
	for number := range 7 { // The voter has had more memory.
		_, err := admin.Put(t.Context(), formatKey("team/set/", number), make([]byte, kv.MaxValueSize))
		testutil.RequireNoError(t, err)
	}
	limitMemory(t, leader, limitMiB)
	peakSize := trackPeakMemory(leader)

	ctx, stopWriter := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	var writeCount atomic.Int64
	defer writer.Wait()
	defer stopWriter()
	testcluster.WaitUntil(t, "the replica has found the leader", func() bool {
		status, _ := sendRoute(ctx, replica, cluster.AdminToken, "PUT /v1/kv/other", nil)
		return status == http.StatusOK
	})
	writer.Go(func() {
		for ; syncutil.Sleep(ctx, 20*time.Millisecond); writeCount.Add(1) {
			status, text := sendRoute(ctx, replica, cluster.AdminToken, "PUT /v1/kv/other?timeout=1m", nil)
			if status != http.StatusOK && ctx.Err() == nil {
				t.Errorf("the put of another token = %d %s", status, text)
				return
			}
		}
	})

	for number, request := range listLimitRequests(markIndex) {
		for _, node := range []*devcluster.Node{leader, replica} {
			prefix := fmt.Sprintf("team/%d/%s/", number, node.Name)
			route := strings.Replace(request.route, "*", prefix, 1)
			status, text := sendRoute(ctx, node, team.Secret, route, request.body(prefix))
			for retryCount := 0; status == overloaded && retryCount < 10; retryCount++ {
				time.Sleep(time.Second) // The leader has yet to write the previous request to a checkpoint.
				status, text = sendRoute(ctx, node, team.Secret, route, request.body(prefix))
			}
			if status != request.expectedStatus {
				t.Errorf("%s at %s = %d %s, expected %d", request.name, node.Name, status, text, request.expectedStatus)
			}
		}
	}
	// This is the most bytes and array elements of any JSON body but a transaction's.
	element := `"` + strings.Repeat("k", 38) + `"`
	for _, route := range listRoutesWithBody(t, leader) {
		for _, node := range []*devcluster.Node{leader, replica} {
			body := joinElements(`{"keys":[`, 100_000, func(int) string { return element })
			if status, text := sendRoute(ctx, node, cluster.AdminToken, route, body); status == 0 || status >= 500 {
				t.Errorf("%s at %s = %d %s, expected a result or a refusal", route, node.Name, status, text)
			}
		}
	}
	var readers sync.WaitGroup
	for _, path := range []string{"guards", "freezes", "versioned", "overrides", "rollouts"} {
		for range 40 {
			readers.Go(func() {
				status, text := sendRoute(ctx, leader, team.Secret, "GET /v1/"+path, nil)
				if isDisconnected := status == 0; status != ok && status != overloaded && !isDisconnected {
					t.Errorf("GET /v1/%s = %d %s, expected a list or overloaded", path, status, text)
				}
			})
		}
	}
	readers.Wait()
	if size := peakSize.Load() >> 20; size > limitMiB {
		t.Errorf("the leader took %d MiB, expected at most %d", size, limitMiB)
	}
	t.Logf("the leader took %d of %d MiB, beside %d puts", peakSize.Load()>>20, limitMiB, writeCount.Load())
}
