package compat

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

// The test runs both containers of the manifest as processes, with its own addresses and paths.
func TestKubernetesSidecarServesTraefik(t *testing.T) {
	t.Parallel()
	requireProgram(t, "traefik")
	cluster := testcluster.Start(t, 1, 0)
	cluster.RequireSuccess("apply", "--prefix", "traefik/", preparePool(t, cluster.Shell, "blue"))
	// The prefix has no slash, because Traefik reads its root key without one.
	cluster.RequireSuccess("site", "add", "pods", "--follower", "--prefix", "traefik")
	token, err := cluster.NewClient().CreateToken(t.Context(), client.Token{Name: "pods", Join: "pods"})
	testutil.RequireNoError(t, err)
	follower := cluster.NewFollower("pod", token.Secret)
	address := testcluster.FormatAddress(testcluster.ReservePorts(t))

	content, err := os.ReadFile(filepath.Join(repositoryRoot, "deploy", "kubernetes", "sidecar.yaml"))
	testutil.RequireNoError(t, err)
	manifest := strings.NewReplacer(
		"fra-1.example.net:7100,fra-2.example.net:7100", cluster.Nodes[0].HTTP,
		"/etc/epilog/secret/join.token", cluster.WriteFile("join.token", token.Secret),
		"127.0.0.1:2379", follower.Etcd, "127.0.0.1:6379", follower.RESP,
	).Replace(string(content))
	environment := []string{"EPILOG_DATA_DIR=" + follower.DataDirectory, "EPILOG_HTTP=" + follower.HTTP}
	for _, match := range regexp.MustCompile(`name: (EPILOG_\w+), value: "?([^"}]*)`).FindAllStringSubmatch(manifest, -1) {
		if match[1] != "EPILOG_TLS_CA" { // The upstream of this test has no TLS.
			environment = append(environment, match[1]+"="+match[2])
		}
	}
	startProgram(t, environment, follower.Command[0], "follower")
	startProgram(t, nil, "traefik", append(regexp.MustCompile(`--providers\.[\w.=:]+`).FindAllString(manifest, -1),
		"--entrypoints.web.address="+address, "--global.checknewversion=false", "--global.sendanonymoususage=false")...)

	testcluster.WaitUntil(t, "Traefik routes to blue", func() bool {
		pool, _ := fetchPool(testutil.HTTPClient, address)
		return pool == "blue"
	})
}
