package follower_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/hulvane/epilog/test/testcluster"
)

// A scoped follower stores only the guards of its own keys. A command that took those for all would replace a guard
// without confirmation, and delete another spelling of a key than the stored one.
func TestCommandsAtAScopedFollowerSeeGuardsOutsideItsScope(t *testing.T) {
	t.Parallel()
	const exitNotFound = 3
	cluster := testcluster.Start(t, 1, 0)
	cluster.RequireCommit("guard", "set", "--prefix", "hosts/", "--host-keys")
	cluster.RequireCommit("guard", "set", "--prefix", "routes/", "--host-keys")
	cluster.RequireCommit("put", "hosts/example.com", "blocked")
	cluster.RequireCommit("put", "routes/example.com", "pool-a")
	voter := cluster.Nodes[0]
	follower := startScopedFollower(t, cluster, voter.HTTP, "routes/")
	runAtFollower := func(command string) testcluster.Result {
		return cluster.RunCommand(append(strings.Fields(command), "--endpoints", follower.HTTP)...)
	}

	if result := runAtFollower("guard list"); !strings.Contains(result.Stdout, "hosts/") {
		t.Errorf("guard list printed %q, %q, expected the guard of hosts/", result.Stdout, result.Stderr)
	}
	if result := runAtFollower("del hosts/EXAMPLE.com."); result.ExitCode != 0 {
		t.Errorf("del exited with %d, expected 0: %s", result.ExitCode, result.Stderr)
	}
	if result := cluster.RunCommand("get", "hosts/example.com", "--linearizable"); result.ExitCode != exitNotFound {
		t.Errorf("get of the deleted key exited with %d, expected %d", result.ExitCode, exitNotFound)
	}
	result := runAtFollower("guard set --prefix hosts/ --no-empty-values")
	if !strings.Contains(result.Stderr, "--yes") {
		t.Errorf("guard set printed %q, %q, expected a request for confirmation", result.Stdout, result.Stderr)
	}

	cluster.RequireCommit("guard", "set", "--prefix", "interfaces/", "--exact-keys")
	if _, err := cluster.NewClient(follower).Put(t.Context(), "interfaces/10.1.2.3/24", []byte("up")); err != nil {
		t.Errorf("put of a key that its guard allows failed: %v", err)
	}

	// A read of a stored key needs only stored guards, so it works without the upstream.
	voter.Kill()
	if result := runAtFollower("get routes/EXAMPLE.com."); result.Stdout != "pool-a" {
		t.Errorf("get printed %q, %q, expected %q", result.Stdout, result.Stderr, "pool-a")
	}
	status, body := fetchPage(t, follower, "/v1/guards")
	if status != http.StatusOK || !strings.Contains(body, "routes/") {
		t.Errorf("GET /v1/guards without a token returned %d %q, expected the guard of routes/", status, body)
	}
}
