package operations

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli"
	"github.com/hulvane/epilog/test/testcluster"
)

// startLossyProxy returns the URL of a proxy that loses the responses to its first lostCount POST requests.
func startLossyProxy(t *testing.T, address string, lostCount int64) string {
	t.Helper()
	var postCount atomic.Int64
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address})
	proxy.Transport = testutil.HTTPClient.Transport
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost && postCount.Add(1) <= lostCount {
			proxy.ServeHTTP(httptest.NewRecorder(), request)
			panic(http.ErrAbortHandler)
		}
		proxy.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestSecretSurvivesALostResponse(t *testing.T) {
	t.Parallel()
	const everyResponse = 1 << 30
	cluster := testcluster.Start(t, 1, 0)
	secret := strings.TrimSpace(cluster.RequireSuccess("token", "create", "second", "--admin"))
	for _, step := range []struct {
		arguments string
		lostCount int64
		exitCode  int
	}{
		{"rotate second --grace 0", 1, 0},
		{"rotate second --grace 0", everyResponse, 8},
		{"rotate second", everyResponse, 8},
		{"create third --admin", everyResponse, 8},
	} {
		result := cluster.RequireExit(step.exitCode, "", append(strings.Fields("token "+step.arguments), "--json",
			"--token", secret, "--retry-timeout", "200ms",
			"--endpoints", startLossyProxy(t, cluster.Nodes[0].HTTP, step.lostCount))...)
		var created client.CreatedToken
		testutil.RequireNoError(t, json.Unmarshal([]byte(result.Stdout), &created))
		if created.Secret == "" || created.Secret == secret || (created.Index != 0) != (step.exitCode == 0) {
			t.Fatalf("token %s printed %q, expected a secret, and an index on success", step.arguments, result.Stdout)
		}
		secret = created.Secret
		cluster.RequireSuccess("token", "list", "--token", secret)
	}
}

func TestAdministratorIsNotRotatedIfTheSecretCannotBePrinted(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	secret := strings.TrimSpace(cluster.RequireSuccess("token", "create", "second", "--admin"))
	readOnlyOutput, err := os.Open(os.DevNull)
	testutil.RequireNoError(t, err)
	defer readOnlyOutput.Close()
	arguments := strings.Fields(
		"token rotate second --grace 0 --token " + secret + " --endpoints " + cluster.Nodes[0].HTTP)
	if exitCode := cli.Run(t.Context(), arguments, nil, readOnlyOutput, t.Output()); exitCode != 1 {
		t.Errorf("exit code = %d, expected 1", exitCode)
	}
	cluster.RequireSuccess("token", "list", "--token", secret)
}
