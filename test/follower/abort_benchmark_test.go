package follower_test

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

// BenchmarkRolloutSteps times a stage and an abort of 1,000,000 staged keys on real processes, from the request
// until a point read at every site has the result. Run it with -benchtime 1x.
func BenchmarkRolloutSteps(b *testing.B) {
	const keyCount, voterCount, siteCount = 1_000_000, 3, 6
	cluster, values := testcluster.Start(b, voterCount, siteCount), map[string]string{}
	for i := range keyCount {
		values[fmt.Sprintf("block/10.%d.%d.%d", i>>16, i>>8&255, i&255)] = "deny"
	}
	var sites []*client.Client
	for _, node := range cluster.Nodes[voterCount:] {
		sites = append(sites, cluster.NewClient(node))
	}
	for b.Loop() {
		rollout := cluster.StartRollout("block/", "site="+cluster.Nodes[voterCount].Name, values)
		cluster.RequireSuccess("wait", rollout.Index, "--timeout", "1m")
		timeStep := func(expected client.Code, verb string, selectors ...string) {
			start := time.Now()
			rollout.Change(verb, selectors...)
			index, err := strconv.ParseUint(rollout.Index, 10, 64)
			testutil.RequireNoError(b, err)
			for _, site := range sites {
				_, err := site.Get(b.Context(), "block/10.1.2.3", client.WithMinIndex(index))
				if client.CodeOf(err) != expected {
					b.Fatalf("a read after %s = %v, expected the code %q", verb, err, expected)
				}
			}
			b.ReportMetric(float64(time.Since(start).Microseconds())/1000, verb+"-ms")
		}
		timeStep("", "promote", "percent=100")
		timeStep(client.NotFound, "abort")
	}
}
