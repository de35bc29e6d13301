package http

import (
	"fmt"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/hulvane/epilog/internal/service/apitypes"
)

// expectChange is expectResponse for an administrator's request with requestID. It returns the body.
func (f *fixture) expectChange(requestID, request string, status int, substring string) string {
	f.t.Helper()
	parts, response := append(strings.SplitN(request, " ", 3), ""), httptest.NewRecorder()
	sent := httptest.NewRequest(parts[0], "http://localhost"+parts[1], strings.NewReader(parts[2]))
	sent.Header.Set("Authorization", "Bearer "+admin)
	sent.Header.Set(apitypes.HeaderRequestID, requestID)
	f.handler.ServeHTTP(response, sent)
	if response.Code != status || !strings.Contains(response.Body.String(), substring) {
		f.t.Errorf("%s: response %d %s, expected %d with %s", request, response.Code, response.Body, status, substring)
	}
	return response.Body.String()
}

func TestAdministrativeRequestIDBelongsToOneChange(t *testing.T) {
	f := newFixture(t)
	first := f.expectChange("set", `POST /v1/freezes {"prefix":"a"}`, 200, "")
	f.expectChange("set", `POST /v1/freezes {"prefix":"b"}`, 400, "different request")
	f.expectChange("set", "DELETE /v1/freezes?prefix=a", 400, "different request")
	deleted := f.expectChange("delete", "DELETE /v1/freezes?prefix=a", 200, "")
	f.expectChange("set", `POST /v1/freezes {"prefix":"a"}`, 200, first)
	f.expectChange("delete", "DELETE /v1/freezes?prefix=a", 200, deleted)
	f.expectChange("other", "DELETE /v1/freezes?prefix=a", 404, "")
	f.expectChange(strings.Repeat("x", 257), `POST /v1/members {"action":"remove","name":"a"}`, 413, "")

	// A retry must not return a newly generated secret with the first result.
	const create = `POST /v1/tokens {"name":"t","admin":true}`
	f.expectChange("create", create, 200, "secret")
	f.expectChange("create", create, 400, "already exists")
	f.expectChange("rotate", "POST /v1/tokens/t/rotate {}", 200, "secret")
	f.expectChange("rotate", "POST /v1/tokens/t/rotate {}", 400, "different request")
}

func TestConflictDoesNotUseUpAnAdministrativeRequestID(t *testing.T) {
	f := newFixture(t)
	var group sync.WaitGroup
	for i := range 8 {
		group.Go(func() { f.expectChange(fmt.Sprint(i), fmt.Sprintf(`POST /v1/freezes {"prefix":"%d"}`, i), 200, "") })
	}
	group.Wait()
}
