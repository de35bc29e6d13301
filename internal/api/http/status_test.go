package http

import (
	"context"
	"testing"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/service"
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
