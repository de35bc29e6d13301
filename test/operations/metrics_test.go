package operations

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

func readRepositoryFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile("../../" + path)
	testutil.RequireNoError(t, err)
	return string(content)
}

func TestEveryAlertIsDocumented(t *testing.T) {
	manual := regexp.MustCompile("(?s)\n## Alerts\n.*?\n## ").FindString(
		readRepositoryFile(t, "docs/troubleshooting.md"))
	for _, match := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(readRepositoryFile(t,
		"deploy/alerts.yml"), -1) {
		if !strings.Contains(manual, "`"+match[1]+"`") {
			t.Errorf("docs/troubleshooting.md has no row for the alert %s", match[1])
		}
	}
}

func TestMetricsAndProfiles(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 1)
	voter, replica, metricsAddress := cluster.Nodes[0], cluster.Nodes[1],
		testcluster.FormatAddress(testcluster.ReservePorts(t))
	voter.Stop()
	voter.Command = append(voter.Command, "--metrics", metricsAddress)
	testcluster.StartNodes(t, voter)
	// These three have metrics only while they exist.
	cluster.RequireSuccess("token", "create", "ci", "--read", "r/", "--expires-in", "30d")
	cluster.RequireSuccess("site", "maintenance", replica.Name, "on")
	cluster.RequireSuccess("backup", "--output", t.TempDir()+"/backup", "--endpoints", voter.HTTP)
	index := cluster.RequireCommit("put", "private-key", "private-value", "--endpoints", voter.HTTP)
	requirePage(t, voter.HTTP, "/v1/kv/private-key?min_index="+index, "", http.StatusOK)
	requirePage(t, voter.HTTP, "/v1/kv/private-key?unknown=1", "", http.StatusBadRequest)

	exposition := requirePage(t, metricsAddress, "/metrics", "", http.StatusOK)
	for _, name := range regexp.MustCompile(`epilog_\w+`).FindAllString(readRepositoryFile(t, "deploy/alerts.yml"),
		-1) {
		// TestArchiveDrill checks the archiver's.
		if !strings.Contains(exposition, "# TYPE "+name+" ") && !strings.HasPrefix(name, "epilog_archive_") {
			t.Errorf("deploy/alerts.yml names %s, which a voter does not expose", name)
		}
	}
	for _, sample := range []string{
		"epilog_ready 1", "epilog_consensus_is_leader 1", "epilog_applied_index " + index,
		`epilog_http_request_duration_seconds_count{endpoint="GET /v1/kv/*"} 2`,
		`epilog_client_errors_total{code="invalid_request",protocol="http"} 1`,
		`epilog_client_requests_total{protocol="resp"} 0`, `epilog_client_requests_total{protocol="etcd"} 0`,
	} {
		if !strings.Contains(exposition, "\n"+sample+"\n") {
			t.Errorf("/metrics lacks the sample %s", sample)
		}
	}
	if strings.Contains(exposition, "private-") {
		t.Error("/metrics reveals a key or a value")
	}
	if problems, err := promlint.New(strings.NewReader(exposition)).Lint(); err != nil || len(problems) > 0 {
		t.Errorf("promlint reports %v, error %v", problems, err)
	}
	if exposition := requirePage(t, replica.HTTP, "/metrics", "",
		http.StatusOK); strings.Contains(exposition, "epilog_consensus_") {
		t.Error("a replica exposes consensus metrics, which would count it as a voter")
	}

	for _, path := range []string{"/v1/kv/private-key", "/v1/status", "/debug/pprof/heap", "/"} {
		requirePage(t, metricsAddress, path, cluster.AdminToken, http.StatusNotFound)
	}
	reader := strings.TrimSpace(cluster.RequireSuccess("token", "create", "reader", "--read", "routes/"))
	for _, path := range []string{
		"/debug/pprof/heap", "/debug/pprof/profile?seconds=1", "/debug/pprof/trace?seconds=0.01",
	} {
		requirePage(t, voter.HTTP, path, "", http.StatusUnauthorized)
		requirePage(t, voter.HTTP, path, reader, http.StatusForbidden)
		requirePage(t, voter.HTTP, path, cluster.AdminToken, http.StatusOK)
	}
}

func TestRedisRefusalsCountAsOverloaded(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	secret := cluster.RequireSuccess("token", "create", "slow", "--write", "a/", "--write-rate", "1")
	connection, err := net.Dial("tcp", cluster.Nodes[0].RESP)
	testutil.RequireNoError(t, err)
	defer connection.Close()
	replies := bufio.NewScanner(connection)
	command := "AUTH " + strings.TrimSpace(secret)
	testcluster.WaitUntil(t, "a write is refused", func() bool {
		fmt.Fprint(connection, command, "\r\n")
		command = "MSET"
		for i := range 100 {
			command += fmt.Sprintf(" a/%d value", i)
		}
		return replies.Scan() && strings.Contains(replies.Text(), "overloaded")
	})
	const expected = `epilog_client_errors_total{code="overloaded",protocol="resp"} 1`
	if page := requirePage(t, cluster.Nodes[0].HTTP, "/metrics", "", http.StatusOK); !strings.Contains(page, expected) {
		t.Errorf("the metrics lack %s", expected)
	}
}
