package compat

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"testing"

	"github.com/hulvane/epilog/test/testcluster"
)

// startClusterAlias relays to the node at address, and hides the ID of its cluster.
func startClusterAlias(t *testing.T, address string) string {
	server := httptest.NewServer(&httputil.ReverseProxy{
		FlushInterval: -1,
		Rewrite: func(request *httputil.ProxyRequest) {
			request.Out.URL.Scheme, request.Out.URL.Host = "http", address
			request.Out.Header.Del("Epilog-Cluster")
		},
		ModifyResponse: func(response *http.Response) error {
			response.Header.Set("Epilog-Cluster", "alias")
			return nil
		},
	})
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

// Two clusters under one ID stand for the two sides of a fork, which use the same indexes.
func TestLuaModuleDoesNotResumeInAForkedLog(t *testing.T) {
	m := startMapTest(t, "nginx")
	fork := testcluster.Start(t, 1, 0)
	m.RequireSuccess("put", "p/a", "lost")
	for _, key := range []string{"p/b", "p/c", "p/c", "p/c", "p/c", "p/c"} {
		fork.RequireSuccess("put", key, "kept")
	}
	address := m.startLuaLookups(formatSiteOption("-"), startClusterAlias(t, m.Nodes[0].HTTP),
		startClusterAlias(t, fork.Nodes[0].HTTP))
	waitForLuaValue(t, address, "p/a", "lost")
	m.Nodes[0].Kill()
	waitForLuaValue(t, address, "p/c", "kept")
	requireLuaValue(t, address, "p/a", noMatch)
	requireLuaValue(t, address, "p/b", "kept")
}
