package operations

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/test/testcluster"
)

// listAudit returns "author: action subject" for each change, oldest first.
func (r *recovery) listAudit(flags ...string) (lines []string) {
	r.t.Helper()
	decoder := json.NewDecoder(strings.NewReader(r.RequireSuccess(append([]string{"audit", "--json"}, flags...)...)))
	var entries []client.AuditEntry
	testutil.RequireNoError(r.t, decoder.Decode(&entries))
	for _, entry := range slices.Backward(entries) {
		for _, change := range entry.Changes {
			lines = append(lines, fmt.Sprintf("%s: %s %s", entry.Author, change.Action, change.Subject))
		}
	}
	return lines
}

func (r *recovery) requireAudit(expected []string, flags ...string) {
	r.t.Helper()
	if actual := r.listAudit(flags...); !slices.Equal(actual, expected) {
		r.t.Fatalf("audit %q = %q, expected %q", flags, actual, expected)
	}
}

func TestAuditOutlivesTheLogASnapshotAndARestore(t *testing.T) {
	t.Parallel()
	r := &recovery{t: t, Cluster: testcluster.Start(t, 1, 1, func(options *devcluster.Options) {
		options.LogRetention = time.Second
	})}
	voter, replica := r.Nodes[0], r.Nodes[1]
	secret := strings.TrimSpace(r.RequireSuccess("token", "create", "ci", "--write", "block/", "--expires-in", "30d"))
	r.RequireSuccess("guard", "set", "--prefix", "block/", "--no-empty-values")
	var largeList strings.Builder // Its transaction is staged.
	for i := range 20_000 {
		fmt.Fprintf(&largeList, "10.0.%d.%d\n", i/256, i%256)
	}
	r.RequireSuccess("apply", "--token", secret, "--prefix", "block/", r.WriteFile("a.txt", largeList.String()))
	r.RequireSuccess("apply", "--token", secret, "--prefix", "block/", r.WriteFile("b.txt", "10.0.0.1"), "--yes")
	r.RequireSuccess("rollback", "--prefix", "block/", "--to", "previous", "--freeze")
	r.RequireSuccess("put", "ordinary", "1")
	r.RequireSuccess("put", "block/192.0.2.1", "stored-value", "--override")
	r.RequireSuccess("guard", "remove", "--prefix", "block/", "--yes")
	r.RunCommand("member", "transfer", voter.Name)
	r.RequireExit(5, "administrator", "audit", "--token", secret)
	expected := []string{
		"admin: token create ci", "admin: guard set block/", "ci: apply block/", "ci: apply block/",
		"admin: rollback block/", "admin: freeze block/", "admin: put block/192.0.2.1", "admin: guard remove block/",
		"admin: member transfer " + voter.Name,
	}

	testcluster.WaitUntil(t, "the log is trimmed", func() bool {
		r.RequireSuccess("put", "ordinary", "1")
		for _, err := range r.NewClient(voter).Watch(t.Context(), "ordinary", 10) {
			return client.CodeOf(err) == client.Compacted
		}
		return false
	})
	replica.Kill()
	testutil.RequireNoError(t, os.RemoveAll(replica.DataDirectory))
	testcluster.StartNodes(t, replica)
	r.requireAudit(expected, "--endpoints", replica.HTTP, "--since", "30d")
	r.requireAudit(expected[2:4], "--author", "ci")
	r.requireAudit(expected[:8], "--prefix", "block/192.")
	r.requireAudit(nil, "--since", "2100-01-01")
	r.RequireExit(2, "such as 30d", "audit", "--since", "yesterday")
	printed := r.RequireSuccess("audit")
	for _, hidden := range []string{secret, system.HashSecret(secret), "stored-value"} {
		if strings.Contains(printed, hidden) || !strings.Contains(printed, "admin (override)") {
			t.Errorf("the audit shows %q, or no override:\n%s", hidden, printed)
		}
	}

	r.RequireSuccess("backup", "--output", backupFile)
	plan := r.createPlan("plan.json")
	r.restoreVoters("plan.json", voter)
	testcluster.StartNodes(t, voter)
	r.waitForHistory(plan.History, voter)
	restored := r.listAudit("--endpoints", voter.HTTP)
	expected = append(expected, fmt.Sprint("(cluster): restore backup at index ", plan.Backup.Index))
	if len(restored) != len(expected)+2 || !slices.Equal(restored[:len(expected)], expected) {
		t.Errorf("audit after the restore = %q, expected %q and two tokens", restored, expected)
	}
}
