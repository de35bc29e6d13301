package sites_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

// TestDeploymentNeedsNoOpenSSL chains a voter and two followers over TLS, with only the certificates of the commands.
func TestDeploymentNeedsNoOpenSSL(t *testing.T) {
	t.Parallel()
	shell, port := testcluster.NewShell(t), testcluster.ReservePorts(t)
	voter, leaf := testcluster.FormatAddress(port), testcluster.FormatAddress(port+3)
	middle := fmt.Sprint("localhost:", port+2)
	shell.WriteFile("voters.csv", "name,address,notes\nvoter-1,"+voter+",not a label\n")
	shell.RequireSuccess("init", "--dir", "d", "--voters", "voters.csv", "--tls")
	const config = "d/nodes/voter-1/epilog.yaml"
	if content := shell.ReadFile(config); !strings.Contains(content, "http: 0.0.0.0:7100") {
		t.Errorf("%s is %q, expected a public HTTP listener", config, content)
	}
	shell.RequireSuccess("member", "found", "--config", config, "--data-dir", "voter")
	shell.StartCommand("", "voter", "--config", config, "--data-dir", "voter", "--http", voter)

	shell.Environment = append(shell.Environment, "EPILOG_TLS_CA=d/tls-ca.crt")
	runAsAdmin := func(arguments ...string) string {
		return shell.RequireSuccess(append(arguments, "--endpoints", voter, "--token-file", "d/admin-token",
			"--retry-timeout", testcluster.Timeout.String())...)
	}
	runAsAdmin("site", "add", "shop", "--follower")
	shell.WriteFile("join.token", runAsAdmin("token", "create", "shop", "--join", "shop"))
	shell.RequireExit(exitUsage, "pass a valid name and --host", "cert", "tls", "shop", "--dir", "d")
	shell.RequireSuccess("cert", "tls", "shop", "--host", "*.shop.example", "--dir", "d")
	shell.RequireExit(0, "Issued 2 certificates", "cert", "tls", "--all", "--dir", "d")
	shell.StartCommand("", "follower", "--name", "middle", "--upstream", voter, "--token-file", "join.token",
		"--data-dir", "middle", "--http", testcluster.FormatAddress(port+2),
		"--tls-cert", "d/servers/shop/tls.crt", "--tls-key", "d/servers/shop/tls.key")
	shell.StartCommand("", "follower", "--name", "leaf", "--upstream", middle, "--token-file", "join.token",
		"--data-dir", "leaf", "--http", leaf)
	testcluster.WaitUntil(t, "both followers are current", func() bool {
		return strings.Contains(runAsAdmin("status"), "and 2 followers current")
	})

	runAsAdmin("site", "add", "fra-1", "--address", "fra-1.example.net:7400", "--tls", "--dir", "d")
	issued := shell.ReadFile("d/nodes/fra-1/tls.crt")
	runAsAdmin("site", "add", "fra-1", "--address", "fra-1.example.net:7400", "--tls", "--dir", "d")
	if issued == "" || shell.ReadFile("d/nodes/fra-1/tls.crt") != issued {
		t.Error("site add --tls has issued no certificate, or has replaced it when it was repeated")
	}
	status, err := os.Stat(filepath.Join(shell.WorkingDirectory, "d/nodes/fra-1/tls.key"))
	testutil.RequireNoError(t, err)
	if status.Mode().Perm() != 0o600 {
		t.Errorf("mode of the key = %v, expected 0600", status.Mode())
	}
}
