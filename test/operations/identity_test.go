package operations

import (
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hulvane/epilog/test/testcluster"
)

func TestCloneIsReportedAndRetiringCutsBothOff(t *testing.T) {
	r := startRecovery(t, 1, 1)
	site, cloneAddress := r.Nodes[1], testcluster.FormatAddress(testcluster.ReservePorts(t))
	r.StartCommand("", "replica", "--config", r.getConfigPath(site.Name), "--data-dir",
		filepath.Join(r.WorkingDirectory, "clone"),
		"--address", cloneAddress, "--http", cloneAddress, "--anonymous-read", "*")
	testcluster.WaitUntil(t, "status --stale reports the clone", func() bool {
		result := r.RunCommand("status", "--stale")
		return result.ExitCode == 9 && strings.Contains(result.Stdout, "cloned identity: "+site.Name)
	})

	r.RequireSuccess("site", "retire", site.Name)
	addresses := []string{site.HTTP, cloneAddress}
	for _, address := range addresses {
		testcluster.WaitUntil(t, address+" is stale", func() bool {
			status, _ := fetchPage(t, address, "/v1/kv/key?max_staleness=3s", "")
			return status == http.StatusServiceUnavailable
		})
	}
	index := r.RequireCommit("put", "key", "after the retirement")
	for _, address := range addresses {
		status, body := fetchPage(t, address, "/v1/kv/key?timeout=1s&min_index="+index, "")
		if status == http.StatusOK {
			t.Errorf("the retired site at %s has received %q", address, body)
		}
	}
}
