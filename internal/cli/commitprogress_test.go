package cli

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

func TestSlowCommitNamesTheSiteThatItWaitsForOnce(t *testing.T) {
	t.Parallel()
	leader := client.Status{Ready: true, Admission: &apitypes.Admission{
		SlowestSite: "site-17", IsLimiting: true, StagedBytes: 3e6, StagingBytes: 14e6,
	}}
	var pollCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/v1/fleet/status" {
			pollCount.Add(1)
		}
		_, _ = response.Write(apitypes.Marshal(client.FleetStatus{
			Node: leader, Sites: []client.SiteStatus{{State: client.SiteCurrent, Report: &leader}},
		}))
	}))
	defer server.Close()
	connection, err := client.New(client.Config{Endpoints: []string{server.URL}})
	testutil.RequireNoError(t, err)
	defer connection.Close()

	var output bytes.Buffer
	stop := showCommitProgress(t.Context(), &console{stderr: &output}, connection, "committing")
	testutil.WaitUntil(t, "the third poll has started", func() bool { return pollCount.Load() >= 3 })
	stop()
	const expected = "committing: 3.0 MB of 14 MB sent to the sites, waiting for site-17"
	if strings.Count(output.String(), expected) != 1 {
		t.Errorf("output = %q, expected one %q", &output, expected)
	}
}
