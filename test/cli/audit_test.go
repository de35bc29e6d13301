package cli_test

import (
	"encoding/json"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/test/testcluster"
)

func TestAuditListsEachCommandOnceWithItsMessage(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 1)
	rules := cluster.WriteFile("rules.yaml", "{a: first, b: second, c: third}")
	var expected []string
	for _, step := range []struct{ command, changes string }{
		{"token create partner --read r/", "token create partner"},
		{"token rotate partner", "token rotate partner"},
		{"token rotate partner", "token rotate partner"},
		{"token revoke partner --previous", "token revoke previous partner"},
		{"token rotate partner --grace 0", "token rotate partner"},
		{"token rotate partner", "token rotate partner"},
		{"token revoke partner", "token revoke partner"},
		{"guard set --prefix g/ --no-empty-values", "guard set g/"},
		{"guard remove --prefix g/ --yes", "guard remove g/"},
		{"freeze --prefix g/", "freeze g/"},
		{"freeze remove --prefix g/", "freeze remove g/"},
		{"history mark --prefix g/", "history mark g/"},
		{"history unmark --prefix g/ --yes", "history unmark g/"},
		{"site add extra --address 127.0.0.1:9", "site add extra"},
		{"site maintenance extra on", "site maintenance extra"},
		{"cert revoke extra", "cert revoke extra"},
		{"site retire extra", "site retire extra"},
		{"member transfer voter-1", "member transfer voter-1"},
		{"apply --prefix r/s/ " + rules, "apply r/s/"},
		{"del --prefix r/ --yes", "rule set delete r/s/"},
		{"apply --prefix r/s/ " + rules, "apply r/s/"},
		{"del r/s/a", ""},
		{"del --prefix r/s/b --yes", ""},
		{"del r/s/c", "rule set delete r/s/"},
		{"put ordinary/a 1", ""},
		{"del --prefix ordinary/ --yes", ""},
	} {
		message := "why & " + step.command
		arguments := append(strings.Fields(step.command), "--message", message)
		if arguments[0] == "site" && arguments[1] == "add" || arguments[0] == "cert" {
			arguments = append(arguments, "--dir", devcluster.BuildDeploymentPath(cluster.Directory))
		}
		cluster.RequireSuccess(arguments...)
		if step.changes != "" {
			expected = append(expected, step.changes+": "+message)
		}
	}
	var entries []client.AuditEntry
	testutil.RequireNoError(t, json.Unmarshal([]byte(cluster.RequireSuccess("audit", "--json")), &entries))
	var actual []string
	for _, entry := range slices.Backward(entries) {
		for _, change := range entry.Changes {
			actual = append(actual, change.Action+" "+change.Subject+": "+entry.Message)
		}
	}
	requireEqual(t, "the audit", strings.Join(actual, "\n"), strings.Join(expected, "\n"))
	cluster.RequireExit(0, "later than --since", "audit", "--since", "30d")
	cluster.RequireExit(2, "over the limit", "member", "transfer", "voter-1", "-m", strings.Repeat("m", 5000))
}

func TestFreezeAndMaintenanceShowWhoWhenAndWhy(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 1)
	token := "--token=" + strings.TrimSpace(cluster.RequireSuccess("token", "create", "alice", "--admin"))
	cluster.RequireSuccess("apply", "--prefix", "a/", cluster.WriteFile("rules.yaml", "k: first"))
	cluster.RequireSuccess("apply", "--prefix", "a/", cluster.WriteFile("rules.yaml", "k: second"))
	cluster.RequireSuccess("rollback", "--prefix", "a/", "--to", "previous", "--freeze", token)
	cluster.RequireSuccess("freeze", "--prefix", "b/", "--reason", "release week")
	cluster.RequireSuccess("site", "maintenance", "replica-1", "on", "-m", "first reason")
	cluster.RequireSuccess("site", "maintenance", "replica-1", "on", "-m", "disk swap", token)
	cluster.RequireSuccess("site", "maintenance", "replica-1", "on")
	const timestamp = `\d{4}-\d\d-\d\dT\S+`
	for command, pattern := range map[string]string{
		"freeze list":             `"a/" +` + timestamp + ` +alice .*\n"b/" +` + timestamp + ` +admin +release week`,
		"site list":               `maintenance since ` + timestamp + ` by alice: disk swap`,
		"status":                  `in maintenance since ` + timestamp + ` by alice: disk swap`,
		"status --site replica-1": `on since ` + timestamp + ` by alice: disk swap`,
	} {
		printed := cluster.RequireSuccess(append(strings.Fields(command), "--endpoints", cluster.Nodes[0].HTTP)...)
		if !regexp.MustCompile(pattern).MatchString(printed) {
			t.Errorf("%s printed %q, expected a match of %s", command, printed, pattern)
		}
	}
	const sample = `epilog_site_maintenance{name="replica-1"} 1`
	requireEqual(t, sample, strings.Contains(fetchMetrics(t, cluster), sample), true)
	cluster.RequireSuccess("site", "maintenance", "replica-1", "off")
	requireEqual(t, sample, strings.Contains(fetchMetrics(t, cluster), sample), false)
}
