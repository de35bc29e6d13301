package epilog

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/hulvane/epilog/internal/harness/bench/driver"
	"github.com/hulvane/epilog/internal/harness/bench/plan"
)

// BuildClientCommand returns "epilog arguments...", run by the administrator against a node on this host.
func BuildClientCommand(
	ctx context.Context, deployment driver.Deployment, node plan.Node, arguments ...string,
) *exec.Cmd {
	s := system{deployment}
	command := exec.CommandContext(ctx, s.getBinaryPath(), arguments...)
	// The limit of an emulated host sizes its servers. The command stands for an operator's own machine.
	command.Env = slices.DeleteFunc(os.Environ(), func(entry string) bool {
		return strings.HasPrefix(entry, "GOMAXPROCS=")
	})
	command.Env = append(command.Env, "EPILOG_ENDPOINTS="+node.GetLoopbackAddress(HTTPPortOffset),
		"EPILOG_TOKEN_FILE="+s.getAdminTokenPath())
	return command
}

// ConnectWithToken returns a client of node that writes with secret instead of the administrator's token.
func ConnectWithToken(deployment driver.Deployment, node plan.Node, secret string) driver.Client {
	connected := system{deployment}.connect(node)
	connected.readToken = func() ([]byte, error) { return []byte(secret), nil }
	return connected
}

// PrepareEmptyNode lets a node start without initial data, unless it has been preloaded. It writes no
// store itself, so it works with the epilog of any release.
func PrepareEmptyNode(ctx context.Context, deployment driver.Deployment, node plan.Node) error {
	s := system{deployment}
	if _, err := os.Stat(s.getBundleDirectory(node)); err == nil {
		return nil
	}
	if err := s.copyBundle(node); err != nil || node.Role != plan.Voter {
		return err
	}
	output, err := exec.CommandContext(ctx, s.getBinaryPath(), "member", "found", "--config",
		filepath.Join(s.getBundleDirectory(node), "epilog.yaml"),
		"--data-dir", s.GetDataDirectory(node)).CombinedOutput()
	if err != nil {
		return fmt.Errorf("let %s found the cluster: %w: %s", node.Name, err, output)
	}
	return nil
}

// copyBundle gives each run its own copy, because a voter writes to its bundle.
func (s system) copyBundle(node plan.Node) error {
	return copyDirectory(filepath.Join(s.getClusterDirectory(), "nodes", node.Name), s.getBundleDirectory(node), nil)
}

func (s system) getAdminTokenPath() string {
	return filepath.Join(s.getClusterDirectory(), "admin-token")
}
