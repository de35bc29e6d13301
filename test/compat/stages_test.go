package compat

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/test/testcluster"
)

// startSiteProxies runs the HAProxy example at each replica, and returns once all serve the first version.
func startSiteProxies(t *testing.T, cluster *testcluster.Cluster) (proxies []*exampleProxy) {
	for _, replica := range cluster.Nodes[1:] {
		p := &exampleProxy{cluster, t, replica, testcluster.ReservePorts(t)}
		startProgram(t, []string{
			"PATH=" + filepath.Dir(replica.Command[0]) + ":" + os.Getenv("PATH"), fmt.Sprint("PROXY_PORT=", p.port),
			"EPILOG_ENDPOINTS=" + replica.HTTP, "EPILOG_TOKEN=" + cluster.AdminToken,
		}, getExamplePath("haproxy/run.sh"))
		cluster.Environment = append(cluster.Environment,
			fmt.Sprintf("PORT_%s=%d", strings.ReplaceAll(replica.Name, "-", "_"), p.port))
		proxies = append(proxies, p)
	}
	for _, p := range proxies {
		p.waitForAnswer("shop.test/", "blue")
		testcluster.WaitUntil(t, "the site lists its routes", func() bool {
			return strings.Contains(cluster.RequireSuccess("status", "--site", p.replica.Name), "routes.map at index")
		})
	}
	return proxies
}

// recordAnswers keeps sending requests to p. The result stops that, and returns the distinct answers.
func recordAnswers(t *testing.T, p *exampleProxy) (stop func() []string) {
	answers, isDone := map[string]bool{}, make(chan struct{})
	var task sync.WaitGroup
	task.Go(func() {
		for isRunning := true; isRunning; {
			answers[p.fetchAnswer("shop.test/")] = true
			select {
			case <-isDone:
				isRunning = false
			default:
				isRunning = syncutil.Sleep(t.Context(), 10*time.Millisecond)
			}
		}
	})
	return func() []string {
		close(isDone)
		task.Wait()
		return slices.Sorted(maps.Keys(answers))
	}
}

func TestStagesShipAndWithdrawVersionsAtHAProxy(t *testing.T) {
	for _, program := range []string{"haproxy", "socat", "curl"} {
		requireProgram(t, program)
	}
	t.Parallel()
	cluster := testcluster.Start(t, 1, 3)
	cluster.RequireSuccess("site", "label", "replica-1", "ring=canary")
	cluster.RequireSuccess("apply", "--prefix", "hosts/", getExamplePath("haproxy/routes.yaml"), "--wait")
	proxies := startSiteProxies(t, cluster)
	canary, others := proxies[0], proxies[1:]
	// The check logs what each proxy answers, and fails on an HTTP error.
	cluster.WriteFile("health.sh", `for site in $EPILOG_ROLLOUT_SITES; do
		port=$(printenv "PORT_$(echo "$site" | tr - _)")
		answer=$(curl --silent --show-error --fail --header 'Host: shop.test' "http://127.0.0.1:$port/") || exit 1
		echo "$site=$answer" >>checked
	done`)
	buildApply := func(pool, stages string, flags ...string) []string {
		path := cluster.WriteFile("routes.yaml", "api.test: green\nshop.test: "+pool)
		return append([]string{"apply", "--prefix", "hosts/", path, "--stages", stages}, flags...)
	}

	// No check may see the previous version, since a stage starts only once its proxies have loaded the new one.
	cluster.RequireExit(0, "is applied at all 4 nodes",
		buildApply("green", "ring=canary:200ms,site=replica-2:200ms", "--check", "sh health.sh", "--wait")...)
	checked := slices.Compact(strings.Fields(cluster.ReadFile("checked")))
	if expected := []string{"replica-1=green", "replica-2=green"}; !slices.Equal(checked, expected) {
		t.Errorf("the check saw %q, expected %q", checked, expected)
	}
	for _, p := range proxies {
		p.requireAnswer("shop.test/", "green")
	}

	stopRecordings := []func() []string{recordAnswers(t, others[0]), recordAnswers(t, others[1])}
	cluster.RequireExit(9, "error: 404",
		buildApply("unknown", "ring=canary:1h,site=replica-2:1h", "--check", "sh health.sh")...)
	canary.waitForAnswer("shop.test/", "green", "404")

	// Without a check, the broken version stays at the canary until the leader misses the renewals.
	command := cluster.StartCommand("", buildApply("unknown", "ring=canary:1h", "--revert-after", "8s")...)
	canary.waitForAnswer("shop.test/", "404", "green")
	command.Kill()
	canary.waitForAnswer("shop.test/", "green", "404")
	cluster.RequireExit(0, `"timeout":true`, "rollout", "status", "--json")

	for i, stop := range stopRecordings {
		if answers := stop(); !slices.Equal(answers, []string{"green"}) {
			t.Errorf("%s answered %q, expected only green", others[i].replica.Name, answers)
		}
	}
}
