package http

import (
	"compress/gzip"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/service/servicetest"
)

// voterTokens is a fleet whose voters know one token that the local node does not.
type voterTokens struct{ service.Fleet }

func (voterTokens) CheckToken(_ context.Context, secret string) error {
	if secret != "known-to-voters" {
		return errcode.New(errcode.Unauthenticated, "unknown")
	}
	return nil
}

func TestNodeThatIsCatchingUpShowsOnlyItsStatusToAValidToken(t *testing.T) {
	node := servicetest.Start(t, servicetest.Options{Fleet: voterTokens{}})
	f := &fixture{node, t, New(Config{Service: node.Service})}
	node.IsNotReady.Store(true)
	f.expectResponse("known-to-voters", "GET /v1/status", 200, `"ready":false`)
	f.expectResponse("known-to-voters", "GET /v1/kv/a", 503, "not_ready")
	f.expectResponse("other", "GET /v1/status", 401, "")
	f.expectResponse("", "GET /v1/status", 401, "")
}

func TestFleetRequestsRefuseInvalidParameters(t *testing.T) {
	f := newFixture(t)
	for _, request := range []string{
		"GET /v1/fleet/wait?index=1&min_percent=0", "GET /v1/fleet/wait?index=1&min_percent=NaN",
		"POST /v1/fleet/verify?min_percent=101", "GET /v1/fleet/status?role=site", "POST /v1/sites/a/maintenance {}",
		`PUT /v1/renderers {"output":""}`, `PUT /v1/renderers {"output":"a","failure":"free text"}`,
	} {
		f.expectResponse(admin, request, 400, "invalid_request")
	}
}

type largeFleet struct{ service.Fleet }

func (largeFleet) GetStatus(context.Context, apitypes.StatusQuery) (apitypes.FleetStatus, error) {
	return apitypes.FleetStatus{Sites: make([]apitypes.SiteStatus, minCompressedSiteCount)}, nil
}

func TestLargeFleetStatusIsCompressedOnlyOnRequest(t *testing.T) {
	handler := New(Config{Service: servicetest.Start(t, servicetest.Options{Fleet: largeFleet{}}).Service})
	for accepted, expected := range map[string]string{"": "", "gzip;q=0": "", "br, gzip": "gzip"} {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/v1/fleet/status", nil)
		request.Header.Set("Authorization", "Bearer "+servicetest.AdminToken)
		request.Header.Set("Accept-Encoding", accepted)
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, request)
		if actual := response.Header().Get("Content-Encoding"); actual != expected {
			t.Fatalf("Accept-Encoding %q: Content-Encoding is %q, expected %q", accepted, actual, expected)
		}
		var body io.Reader = response.Body
		if expected != "" {
			var err error
			body, err = gzip.NewReader(body)
			testutil.RequireNoError(t, err)
		}
		var status apitypes.FleetStatus
		if err := json.NewDecoder(body).Decode(&status); err != nil || len(status.Sites) != minCompressedSiteCount {
			t.Errorf("Accept-Encoding %q: %d sites, %v, expected %d", accepted, len(status.Sites), err,
				minCompressedSiteCount)
		}
	}
}
