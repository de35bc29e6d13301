package bundle

import (
	"encoding/pem"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/base/tlstransport"
	"github.com/hulvane/epilog/internal/transport/auth"
)

func TestClientTrustsThePresentContentOfItsAuthorityFile(t *testing.T) {
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.StartTLS()
	defer server.Close()
	own, directory := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), t.TempDir()
	authority, err := auth.NewAuthority()
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, authority.Save(directory))
	path := filepath.Join(directory, auth.AuthorityFile)
	other, err := os.ReadFile(path)
	testutil.RequireNoError(t, err)
	getConfig, err := FollowClientTLS(path)
	testutil.RequireNoError(t, err)
	transport := tlstransport.New(&http.Transport{}, getConfig)
	defer transport.CloseIdleConnections()
	for index, step := range []struct {
		content   []byte
		isTrusted bool
	}{{other, false}, {own, true}, {nil, true}, {other, false}} {
		testutil.RequireNoError(t, os.WriteFile(path, step.content, 0o600))
		request := httptest.NewRequestWithContext(t.Context(), http.MethodHead, server.URL, nil)
		response, err := transport.RoundTrip(request)
		if err == nil {
			response.Body.Close()
		}
		if (err == nil) != step.isTrusted {
			t.Errorf("step %d: error = %v, expected trust: %t", index, err, step.isTrusted)
		}
	}
}
