// Package epilog is the benchmark's driver for Epilog. Apart from writing the
// initial checkpoint, it uses only the epilog binary and its client protocols.
package epilog

import (
	"bytes"
	"context"
	"encoding/csv"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"

	"github.com/hulvane/epilog/internal/harness/bench/driver"
	"github.com/hulvane/epilog/internal/harness/bench/plan"
)

// The offsets of a node's ports. A voter also uses the port after the peer port.
const (
	PeerPortOffset = 0
	HTTPPortOffset = 2
	RESPPortOffset = 3
	EtcdPortOffset = 4
)

type system struct{ driver.Deployment }

// New returns the driver of a deployment.
func New(deployment driver.Deployment) driver.System { return system{deployment} }

func (system) GetGuarantees() driver.Guarantees {
	return driver.Guarantees{AtomicReads: true, ExactlyOnce: true, MinIndex: true}
}

func (s system) getBinaryPath() string { return filepath.Join(s.BinaryDirectory, "epilog") }

// getClusterDirectory returns the directory that "epilog init" writes.
func (s system) getClusterDirectory() string { return filepath.Join(s.PlanDirectory, "cluster") }

func (s system) getBundleDirectory(node plan.Node) string {
	return filepath.Join(s.GetNodeDirectory(node), "bundle")
}

func (s system) PreparePlan(ctx context.Context) error {
	if err := s.createListenerCertificate(); err != nil {
		return err
	}
	arguments := []string{"init", "--dir", s.getClusterDirectory()}
	for role, flag := range map[plan.Role]string{plan.Voter: "voters", plan.Replica: "sites"} {
		nodes := s.Plan.FilterNodes(func(node plan.Node) bool { return node.Role == role })
		if len(nodes) == 0 {
			continue
		}
		path := filepath.Join(s.PlanDirectory, flag+".csv")
		if err := writeNodeList(path, nodes); err != nil {
			return err
		}
		arguments = append(arguments, "--"+flag, path)
	}
	if output, err := exec.CommandContext(ctx, s.getBinaryPath(), arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("run %s init: %w: %s", s.getBinaryPath(), err, output)
	}
	return nil
}

func writeNodeList(path string, nodes []plan.Node) error {
	rows := [][]string{{"name", "address", "region", "failure_domain"}}
	for _, node := range nodes {
		rows = append(rows, []string{
			node.Name, node.GetPeerAddress(PeerPortOffset), node.Region, "host-" + strconv.Itoa(node.HostIndex),
		})
	}
	var content bytes.Buffer
	if err := csv.NewWriter(&content).WriteAll(rows); err != nil {
		return err
	}
	return os.WriteFile(path, content.Bytes(), 0o644)
}

func (s system) BuildCommand(node plan.Node) *exec.Cmd {
	arguments := []string{
		string(node.Role), "--config", filepath.Join(s.getBundleDirectory(node), "epilog.yaml"),
	}
	if node.Role.IsFollower() {
		arguments = s.buildFollowerArguments(node)
	}
	arguments = append(arguments, "--data-dir", s.GetDataDirectory(node),
		"--log-retention", s.Plan.LogRetention.String())
	if node.IsUpstream {
		arguments = append(arguments, "--http", node.GetListenAddress(HTTPPortOffset),
			"--tls-cert", s.getCertificatePath(), "--tls-key", s.getKeyPath())
	} else {
		arguments = append(arguments, "--http", node.GetLoopbackAddress(HTTPPortOffset))
	}
	if s.Plan.WriteProtocol == "etcd" {
		arguments = append(arguments, "--etcd", node.GetLoopbackAddress(EtcdPortOffset), "--etcd-mode", "linearizable")
	}
	if s.usesRESP() || s.Plan.WriteProtocol == "resp" {
		arguments = append(arguments, "--resp", node.GetLoopbackAddress(RESPPortOffset))
	}
	command := exec.Command(s.getBinaryPath(), append(arguments, s.Plan.ServerArguments...)...)
	// The first release has no such flag, and ignores the variable.
	command.Env = append(command.Environ(), "EPILOG_ANONYMOUS_READ=*")
	return command
}

func (s system) usesRESP() bool { return s.Plan.ReadProtocol == "resp" }
