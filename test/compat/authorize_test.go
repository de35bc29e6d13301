package compat

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

// authorizingProxies start a proxy at address that passes requests to backend, with recipe from the manual.
var authorizingProxies = map[string]struct {
	language string
	start    func(t *testing.T, shell *testcluster.Shell, address, backend, recipe string)
}{
	"nginx": {"nginx", func(t *testing.T, shell *testcluster.Shell, address, backend, recipe string) {
		directory := t.TempDir()
		path := shell.WriteFile("nginx.conf", fmt.Sprintf(`daemon off; master_process off; pid nginx.pid; events {}
			http { access_log off; client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi;
			uwsgi_temp_path uwsgi; scgi_temp_path scgi;
			server { listen %s; %s location / { proxy_pass %s; } } }`, address, recipe, backend))
		startProgram(t, nil, "nginx", "-p", directory, "-e", "stderr", "-c", path)
	}},
	"traefik": {"yaml", func(t *testing.T, shell *testcluster.Shell, address, backend, recipe string) {
		path := shell.WriteFile("dynamic.yaml", recipe+fmt.Sprintf(
			"  routers: {all: {rule: 'PathPrefix(`/`)', service: backend, middlewares: [epilog]}}\n"+
				"  services: {backend: {loadBalancer: {servers: [{url: %q}]}}}\n", backend))
		startProgram(t, nil, "traefik", "--global.checknewversion=false", "--entrypoints.web.address="+address,
			"--providers.file.filename="+path)
	}},
	"caddy": {"caddyfile", func(t *testing.T, shell *testcluster.Shell, address, backend, recipe string) {
		path := shell.WriteFile("Caddyfile", fmt.Sprintf(
			"{\nadmin off\n}\nhttp://%s {\nbind 127.0.0.1\n%s\nreverse_proxy %s\n}\n", address, recipe, backend))
		directory := t.TempDir()
		startProgram(t, []string{"XDG_CONFIG_HOME=" + directory, "XDG_DATA_HOME=" + directory}, "caddy", "run",
			"--config", path)
	}},
}

// loadRecipe returns the first code block in language of a page under docs/.
func loadRecipe(t *testing.T, pageName, language string) string {
	page, err := os.ReadFile(filepath.Join(repositoryRoot, "docs", pageName))
	testutil.RequireNoError(t, err)
	_, rest, _ := strings.Cut(string(page), "```"+language+"\n")
	recipe, _, _ := strings.Cut(rest, "```")
	return recipe
}

// fetchProxyStatus sends a request whose query and headers would change the decision if the node used them.
// It returns 0 if the proxy does not answer.
func fetchProxyStatus(method, address string) int {
	request, _ := http.NewRequest(method, "http://"+address+"/a?x&allow=block/&address=192.0.2.1",
		strings.NewReader("body"))
	request.Header = http.Header{
		"X-Forwarded-For": {"192.0.2.1"}, "X-Real-Ip": {"192.0.2.1"}, "Authorization": {"Bearer of-the-backend"},
		"If-None-Match": {"*"},
	}
	response, err := testutil.HTTPClient.Do(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	_, _ = io.Copy(io.Discard, response.Body)
	return response.StatusCode
}

func TestProxiesBlockAndUnblockThroughAuthorize(t *testing.T) {
	t.Parallel()
	for name, proxy := range authorizingProxies {
		t.Run(name, func(t *testing.T) {
			requireProgram(t, name)
			t.Parallel()
			cluster := testcluster.Start(t, 1, 1)
			site, address := cluster.Nodes[1], testcluster.FormatAddress(testcluster.ReservePorts(t))
			connection := cluster.NewClient()
			token, err := connection.CreateToken(t.Context(), client.Token{
				Name: "proxy", ReadPrefixes: []string{"block/", "allow/"},
			})
			testutil.RequireNoError(t, err)
			cluster.RequireSuccess("guard", "set", "--prefix", "block/", "--network-keys")
			const admitted = http.StatusAccepted // Only the backend answers with it.
			backend := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
				writer.WriteHeader(admitted)
			}))
			defer backend.Close()
			placeholders := strings.NewReplacer("127.0.0.1:7100", site.HTTP, "TOKEN", token.Secret)
			recipe := placeholders.Replace(loadRecipe(t, "reference/authorize.md", proxy.language))
			proxy.start(t, cluster.Shell, address, backend.URL, recipe)
			testcluster.WaitUntil(t, "the proxy admits a request", func() bool {
				return fetchProxyStatus(http.MethodGet, address) == admitted
			})

			for _, step := range []struct {
				command  string
				expected int
			}{
				{"put block/192.0.2.1 1", admitted}, {"put block/127.0.0.0/8 1", 403},
				{"put allow/127.0.0.1 1", admitted}, {"del allow/127.0.0.1", 403}, {"del block/127.0.0.0/8", admitted},
			} {
				cluster.RequireSuccess(strings.Fields(step.command + " --wait")...)
				for _, method := range []string{http.MethodGet, http.MethodPost, http.MethodDelete} {
					if status := fetchProxyStatus(method, address); status != step.expected {
						t.Fatalf("%s after %s: status %d, expected %d", method, step.command, status, step.expected)
					}
				}
			}

			// Each transaction adds or removes a block together with its exemption, so only a part of one can deny.
			var clients sync.WaitGroup
			done := make(chan struct{})
			for range 4 {
				clients.Go(func() {
					for {
						if status := fetchProxyStatus(http.MethodGet, address); status != admitted {
							t.Errorf("status %d during the transactions, expected %d", status, admitted)
							return
						}
						select {
						case <-done:
							return
						default:
						}
					}
				})
			}
			for i := 0; i < 60 && err == nil; i++ {
				kind := []client.OpKind{client.OpPut, client.OpDelete}[i%2]
				_, err = connection.Txn(t.Context(), client.Txn{Ops: []client.Op{
					{Kind: kind, Key: "block/127.0.0.1"}, {Kind: kind, Key: "allow/127.0.0.1"},
				}})
			}
			close(done)
			clients.Wait()
			testutil.RequireNoError(t, err)

			site.Stop()
			if status := fetchProxyStatus(http.MethodGet, address); status < 500 {
				t.Errorf("status %d without a node, expected 5xx", status)
			}
		})
	}
}
