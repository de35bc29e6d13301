package http

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil/virtualtime"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/service/servicetest"
)

// revokingRecorder calls revokeToken before its first write.
type revokingRecorder struct {
	*httptest.ResponseRecorder
	revokeToken func()
}

func (r *revokingRecorder) Write(data []byte) (int, error) {
	if r.Body.Len() == 0 {
		r.revokeToken()
	}
	return r.ResponseRecorder.Write(data)
}

func TestLongResponsesEndWithTheirToken(t *testing.T) {
	const valueSize, maxSentSize = 2 << 20, 8 * writeSize
	f := newFixture(t)
	for index := range 4 {
		value := make([]byte, valueSize)
		_, _ = rand.Read(value)
		f.CommitOps(kv.Op{Kind: kv.Put, Key: fmt.Append(nil, "a/", index), Value: value})
	}
	for index, target := range []string{
		"/v1/backup", "/v1/kv/a/0", "/v1/scan?prefix=a/", "/v1/watch?prefix=a/&from_index=1", "/v1/explain/a/0",
		"/v1/match/prefix?prefix=a/&subject=0",
	} {
		name := fmt.Sprint("leaked-", index)
		request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, target, nil)
		request.Header.Set("Authorization", "Bearer "+f.CreateToken(apitypes.Token{Name: name, Admin: true}))
		response := &revokingRecorder{httptest.NewRecorder(), func() {
			f.expectResponse(admin, "DELETE /v1/tokens/"+name, 200, "")
		}}
		func() {
			defer func() { _ = recover() }() // A backup aborts its response.
			f.handler.ServeHTTP(response, request)
		}()
		if response.Code != http.StatusOK || response.Body.Len() > maxSentSize {
			t.Errorf("%s: status %d with %d bytes, expected at most %d after the revocation", target, response.Code,
				response.Body.Len(), maxSentSize)
		}
	}
}

// silentFleet answers no wait and no verification.
type silentFleet struct{ service.Fleet }

func (silentFleet) WaitIndex(ctx context.Context, _ apitypes.WaitQuery) (apitypes.WaitResult, error) {
	<-ctx.Done()
	return apitypes.WaitResult{}, ctx.Err()
}

func (silentFleet) VerifyState(ctx context.Context, _ apitypes.SiteSelector, _ bool) (apitypes.VerifyResult, error) {
	<-ctx.Done()
	return apitypes.VerifyResult{}, ctx.Err()
}

func TestWaitsWithTheDefaultTimeoutEndWithTheirToken(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		node := servicetest.Start(t, servicetest.Options{Fleet: silentFleet{}})
		f := &fixture{node, t, New(Config{Service: node.Service, IsLoopback: true})}
		leaked := f.CreateToken(apitypes.Token{Name: "leaked", Admin: true})
		var waits sync.WaitGroup
		for _, request := range []string{"GET /v1/fleet/wait?index=2", "POST /v1/fleet/verify"} {
			waits.Go(func() { f.expectResponse(leaked, request, 401, "revoked") })
		}
		synctest.Wait()
		f.expectResponse(admin, "DELETE /v1/tokens/leaked", 200, "")
		revocationTime := time.Now()
		if waits.Wait(); time.Since(revocationTime) > time.Second {
			t.Errorf("the waits ended %v after the revocation", time.Since(revocationTime))
		}
	})
}
