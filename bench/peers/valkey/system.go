// Package valkey drives a Valkey primary with a region-aware tree of replicas.
//
// The first voter is the primary, and the other voters are its standbys. Nothing
// is written to disk and no write waits for a replica, which is Valkey's fastest
// configuration.
package valkey

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"github.com/hulvane/epilog/internal/harness/bench/driver"
	"github.com/hulvane/epilog/internal/harness/bench/plan"
)

// treeFanOut copies of the reference load fill 60% of a replica's uplink.
const treeFanOut = 6

// The backlog covers two minutes of the reference load, and the output buffer
// has no limit, so that a slow link does not cause a full resynchronization.
const configurationFormat = `port %d
dir %q
requirepass %[3]s
primaryauth %[3]s
save ""
appendonly no
repl-backlog-size 256mb
client-output-buffer-limit replica 0 0 0
repl-diskless-sync-delay 0
repl-diskless-load flush-before-load
`

type system struct{ driver.Deployment }

// New returns the driver of a deployment.
func New(deployment driver.Deployment) driver.System { return system{deployment} }

func (system) GetGuarantees() driver.Guarantees { return driver.Guarantees{AtomicReads: true} }

// PreparePlan has nothing to add: each host derives its configuration from the plan.
func (system) PreparePlan(context.Context) error { return nil }

func (s system) getConfigurationPath(node plan.Node) string {
	return filepath.Join(s.GetNodeDirectory(node), "valkey.conf")
}

func (s system) getSnapshotPath(node plan.Node) string {
	return filepath.Join(s.GetDataDirectory(node), "dump.rdb")
}

func (s system) Preload(_ context.Context, nodes []plan.Node) error {
	if err := writeSnapshot(s.getSnapshotPath(nodes[0]), s.Plan); err != nil {
		return err
	}
	for _, node := range nodes[1:] {
		if err := os.Link(s.getSnapshotPath(nodes[0]), s.getSnapshotPath(node)); err != nil {
			return err
		}
	}
	for _, node := range nodes {
		configuration := fmt.Appendf(nil, configurationFormat, node.FirstPort, s.GetDataDirectory(node), s.Plan.ID)
		if parent := findParent(s.Plan, node); parent != node {
			configuration = fmt.Appendf(configuration, "replicaof %s %d\n", parent.Address, parent.FirstPort)
		}
		if err := os.WriteFile(s.getConfigurationPath(node), configuration, 0o600); err != nil {
			return err
		}
	}
	return nil
}

// findParent sends one stream from the primary into each region, and spreads it
// there by a balanced tree. The primary is its own parent.
func findParent(p *plan.Plan, node plan.Node) plan.Node {
	neighbors := p.FilterNodes(func(other plan.Node) bool {
		return other.Role == plan.Replica && other.Region == node.Region
	})
	if position := slices.Index(neighbors, node); position > 0 {
		return neighbors[(position-1)/treeFanOut]
	}
	return p.GetVoters()[0]
}

func (s system) BuildCommand(node plan.Node) *exec.Cmd {
	arguments := append([]string{s.getConfigurationPath(node)}, s.Plan.ServerArguments...)
	return exec.Command(filepath.Join(s.BinaryDirectory, "valkey-server"), arguments...)
}

func (s system) Connect(node plan.Node) driver.Client {
	return NewClient(node.GetLoopbackAddress(0), s.Plan.ID)
}
