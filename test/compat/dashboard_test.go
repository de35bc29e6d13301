package compat

import (
	"crypto/sha256"
	"crypto/tls"
	"encoding/base64"
	"path/filepath"
	"testing"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/test/testcluster"
)

const dashboardDirectory = "internal/node/dashboard"

// createTLSFiles writes a self-signed certificate for ipAddress, and its key.
func createTLSFiles(t *testing.T, ipAddress string) (certificatePath, keyPath string) {
	directory := t.TempDir()
	certificatePath, keyPath = filepath.Join(directory, "tls.crt"), filepath.Join(directory, "tls.key")
	runCheck(t, "", nil, "openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes",
		"-subj", "/CN=test", "-addext", "subjectAltName=IP:"+ipAddress, "-out", certificatePath, "-keyout", keyPath)
	return certificatePath, keyPath
}

func TestDashboard(t *testing.T) {
	requireProgram(t, "chromium")
	requireProgram(t, filepath.Join(repositoryRoot, dashboardDirectory, "node_modules/.bin/playwright-core"))
	runBrowser := func(t *testing.T, cluster *testcluster.Cluster, environment ...string) {
		environment = append(environment, "EPILOG_CLUSTER="+filepath.Join(cluster.Directory, "cluster.json"))
		runCheck(t, dashboardDirectory, environment, "node", "--test", "--test-reporter=spec",
			"browser/"+filepath.Base(t.Name())+".test.js")
	}
	t.Run("failures", func(t *testing.T) { runBrowser(t, testcluster.Start(t, 5, 3)) })
	t.Run("data", func(t *testing.T) { runBrowser(t, testcluster.Start(t, 1, 0)) })
	t.Run("followers", func(t *testing.T) {
		runBrowser(t, testcluster.Start(t, 1, 2, func(options *devcluster.Options) { options.FollowerCount = new(2) }))
	})
	t.Run("rollouts", func(t *testing.T) { runBrowser(t, testcluster.Start(t, 1, 3)) })
	t.Run("evidence", func(t *testing.T) {
		cluster := testcluster.Start(t, 1, 2, func(options *devcluster.Options) { options.FollowerCount = new(1) })
		token, err := cluster.NewClient().CreateToken(t.Context(),
			client.Token{Name: "scoped", Join: cluster.Nodes[2].Name, ReadPrefixes: []string{"pools/"}})
		testutil.RequireNoError(t, err)
		scoped := cluster.NewFollower("scoped", token.Secret, cluster.Nodes[2].HTTP)
		testcluster.StartNodes(t, scoped)
		runBrowser(t, cluster, "EPILOG_SCOPED_URL=http://"+scoped.HTTP)
	})
	t.Run("compaction", func(t *testing.T) {
		runBrowser(t, testcluster.Start(t, 1, 0, func(options *devcluster.Options) {
			options.LogRetention = 2 * time.Second
		}))
	})
	t.Run("sign-in", func(t *testing.T) {
		cluster := testcluster.Start(t, 1, 1)
		certificatePath, keyPath := createTLSFiles(t, "127.0.0.1")
		pair, err := tls.LoadX509KeyPair(certificatePath, keyPath)
		testutil.RequireNoError(t, err)
		site := cluster.Nodes[1]
		site.Stop()
		site.Command = testcluster.ReplaceFlags(site.Command,
			"--tls-cert", certificatePath, "--tls-key", keyPath, "--anonymous-read", "public/")
		testutil.RequireNoError(t, site.Start())
		keyHash := sha256.Sum256(pair.Leaf.RawSubjectPublicKeyInfo)
		runBrowser(t, cluster, "EPILOG_TLS_KEY_HASH="+base64.StdEncoding.EncodeToString(keyHash[:]))
	})
}
