package follower_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/test/testcluster"
)

// The writes go through the follower too, so one is usually in flight when its upstream fails.
func TestFollowerMovesWithoutAGapOrARepeat(t *testing.T) {
	t.Parallel()
	for name, breakUpstream := range map[string]func(*testcluster.Cluster, *devcluster.Node){
		"dies":   func(_ *testcluster.Cluster, node *devcluster.Node) { node.Kill() },
		"stops":  func(_ *testcluster.Cluster, node *devcluster.Node) { node.Stop() },
		"pauses": func(_ *testcluster.Cluster, node *devcluster.Node) { node.Signal(syscall.SIGSTOP) },
		"is cut off": func(cluster *testcluster.Cluster, node *devcluster.Node) {
			testutil.RequireNoError(t, cluster.SetIsolated(node.Name, true))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, 1, 2)
			first, second := cluster.Nodes[1], cluster.Nodes[2]
			follower := cluster.StartFollower("follower", first, second)
			waitForUpstream(t, follower, first)
			connection := cluster.NewClient(follower)
			startIndex, err := connection.Put(t.Context(), "count", []byte("0"))
			testutil.RequireNoError(t, err)

			const writeCount = 200
			ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
			var writer sync.WaitGroup
			defer writer.Wait()
			defer cancel()
			writer.Go(func() {
				for count := 1; count <= writeCount && ctx.Err() == nil; count++ {
					_, err := connection.Put(ctx, "count", []byte(strconv.Itoa(count)))
					if err != nil && ctx.Err() == nil {
						t.Errorf("write %d: %v", count, err)
					}
					time.Sleep(5 * time.Millisecond)
				}
			})
			expected := 0
			for event, err := range connection.Watch(ctx, "count", startIndex) {
				testutil.RequireNoError(t, err)
				if len(event.Ops) == 0 {
					continue
				}
				if actual := string(event.Ops[0].Value); actual != strconv.Itoa(expected) {
					t.Fatalf("the watch shows %s at index %d, expected %d", actual, event.Index, expected)
				}
				if expected++; expected == 20 {
					breakUpstream(cluster, first)
				} else if expected > writeCount {
					break
				}
			}
			waitForUpstream(t, follower, second)
		})
	}
}

func TestFollowerReturnsToItsPreferredUpstream(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 1)
	voter, replica := cluster.Nodes[0], cluster.Nodes[1]
	replica.Kill()
	follower := cluster.StartFollower("follower", replica, voter)
	waitForUpstream(t, follower, voter)
	testcluster.StartNodes(t, replica)
	waitForUpstream(t, follower, replica)
}

// requireHonestStaleness waits until follower reports over a second, and checks each bound against missedAt.
func requireHonestStaleness(t *testing.T, follower *devcluster.Node, missedAt time.Time) {
	t.Helper()
	testcluster.WaitUntil(t, "the staleness exceeds a second", func() bool {
		actual, bound := time.Since(missedAt), getStatus(t, follower).StalenessMs
		if bound == nil || *bound < actual.Milliseconds() {
			t.Fatalf("status = %+v, expected a staleness of at least %v", getStatus(t, follower), actual)
		}
		return *bound > 1000
	})
}

func TestCutOffFollowerServesOldDataAndSaysSo(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 1)
	voter, replica := cluster.Nodes[0], cluster.Nodes[1]
	follower := cluster.StartFollower("follower", replica)
	requireReplication(t, cluster, "old", follower)
	replica.Kill()
	missedIndex := cluster.RequireCommit("put", "probe", "missed", "--endpoints", voter.HTTP)
	requireHonestStaleness(t, follower, time.Now())
	for query, expected := range map[string]string{
		"": "old", "?timeout=50ms&min_index=" + missedIndex: "index_not_reached", "?max_staleness=500ms": "too_stale",
		"?timeout=200ms&consistency=linearizable": "no_quorum",
	} {
		if _, body := fetchPage(t, follower, "/v1/kv/probe"+query); !strings.Contains(body, expected) {
			t.Errorf("a read with %q = %q, expected %s", query, body, expected)
		}
	}

	// After a start, only the setting lets it answer without a confirmation.
	follower.Stop()
	testutil.RequireNoError(t, follower.Start())
	testcluster.WaitUntil(t, "the follower is cut off", func() bool { return getStatus(t, follower).CutOffMs > 0 })
	if status, body := fetchPage(t, follower, "/v1/kv/probe"); status != http.StatusServiceUnavailable {
		t.Errorf("a read after the start = %d %q, expected not_ready", status, body)
	}
	follower.Kill()
	follower.Command = append(follower.Command, "--serve-stale-on-start")
	testcluster.StartNodes(t, follower)
	if _, body := fetchPage(t, follower, "/v1/kv/probe"); body != "old" || getStatus(t, follower).StalenessMs != nil {
		t.Errorf("value = %q, expected the old one without a bound", body)
	}
	testcluster.StartNodes(t, replica)
	requireReplication(t, cluster, "new", follower)
}

func TestRevokedTokenEndsTheStream(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	createToken := func(name string) string {
		created, err := cluster.NewClient().CreateToken(t.Context(), client.Token{Name: name, Admin: true})
		testutil.RequireNoError(t, err)
		return created.Secret
	}
	follower := cluster.NewFollower("follower", "unused", cluster.Nodes[0].HTTP)
	follower.Command = testcluster.ReplaceFlags(follower.Command, "--token-file",
		cluster.WriteFile("token", createToken("first")))
	testcluster.StartNodes(t, follower)
	requireReplication(t, cluster, "allowed", follower)
	cluster.RequireSuccess("token", "revoke", "first")
	cluster.RequireCommit("put", "probe", "withheld")
	requireHonestStaleness(t, follower, time.Now())
	testcluster.WaitUntil(t, "the status names the token", func() bool {
		return strings.Contains(getStatus(t, follower).CutOffCause, "unauthenticated")
	})
	if _, body := fetchPage(t, follower, "/v1/kv/probe"); body != "allowed" {
		t.Errorf("value = %q, expected the one from before the revocation", body)
	}
	cluster.WriteFile("token", createToken("second"))
	requireReplication(t, cluster, "allowed again", follower)
}

func TestStalledFollowerDelaysNoOther(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	voter := cluster.Nodes[0]
	follower := cluster.StartFollower("follower", voter)
	stalled, err := net.Dial("tcp", voter.HTTP)
	testutil.RequireNoError(t, err)
	defer stalled.Close()
	const request = `{"position":{"history":1,"index":1}}`
	fmt.Fprintf(stalled, "POST /v1/follow/stream HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n"+
		"Content-Length: %d\r\n\r\n%s", cluster.AdminToken, len(request), request)
	value := make([]byte, 4<<20)
	for range 4 { // That exceeds the buffers of a socket.
		_, _ = rand.Read(value) // It never fails.
		_, err := cluster.NewClient().Put(t.Context(), "large", value)
		testutil.RequireNoError(t, err)
	}
	requireReplication(t, cluster, "after", follower)
	if _, metrics := fetchPage(t, voter, "/metrics"); !strings.Contains(metrics, "epilog_follower_streams 2") {
		t.Error("the stalled stream has ended before the other one was current")
	}
}
