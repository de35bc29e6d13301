// Package nats drives a NATS JetStream key-value bucket with a mirror at each site.
//
// The voters form the hub, which replicates the bucket by Raft with the default
// sync interval, so a write does not wait for a disk. Each replica is a leaf node
// with its own JetStream domain. JetStream has no offline loader: the first voter
// publishes the initial data during the plan's startup time.
package nats

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/hulvane/epilog/internal/harness/bench/driver"
	"github.com/hulvane/epilog/internal/harness/bench/plan"
)

const (
	clientPortOffset = 0
	routePortOffset  = 1
	leafPortOffset   = 2

	// The bucket "bench" is this stream, with each key under subjectPrefix.
	hubStream     = "KV_bench"
	mirrorStream  = "KV_mirror"
	subjectPrefix = "$KV.bench."
)

type system struct{ driver.Deployment }

// New returns the driver of a deployment.
func New(deployment driver.Deployment) driver.System { return system{deployment} }

// GetGuarantees returns none: each key of a transaction is a message of its own.
func (system) GetGuarantees() driver.Guarantees { return driver.Guarantees{} }

// PreparePlan has nothing to add: each host derives its configuration from the plan.
func (system) PreparePlan(context.Context) error { return nil }

func (s system) getConfigurationPath(node plan.Node) string {
	return filepath.Join(s.GetNodeDirectory(node), "nats.conf")
}

func (s system) Preload(_ context.Context, nodes []plan.Node) error {
	for _, node := range nodes {
		if err := os.WriteFile(s.getConfigurationPath(node), s.buildConfiguration(node), 0o600); err != nil {
			return err
		}
	}
	return nil
}

// buildConfiguration appends the plan's server arguments as configuration lines.
func (s system) buildConfiguration(node plan.Node) []byte {
	domain := node.Name
	links := fmt.Sprintf("leafnodes { remotes: [{ urls: [%s] }] }",
		s.formatURLs(s.Plan.GetNearestVoters(node), leafPortOffset))
	if node.Role == plan.Voter {
		domain = "hub"
		links = fmt.Sprintf(`cluster { name: hub, listen: %q, advertise: %q, routes: [%s], authorization { user: bench, password: %[4]q } }
leafnodes { listen: %[5]q, no_advertise: true, authorization { user: bench, password: %[4]q, timeout: 10 } }`,
			node.GetListenAddress(routePortOffset), node.GetPeerAddress(routePortOffset),
			s.formatURLs(s.Plan.GetVoters(), routePortOffset),
			s.Plan.ID, node.GetListenAddress(leafPortOffset))
	}
	return fmt.Appendf(nil, "server_name: %q\nlisten: %q\njetstream { store_dir: %q, domain: %q }\n%s\n%s\n",
		node.Name, node.GetLoopbackAddress(clientPortOffset), s.GetDataDirectory(node), domain, links,
		strings.Join(s.Plan.ServerArguments, "\n"))
}

func (s system) formatURLs(nodes []plan.Node, portOffset int) string {
	var urls []string
	for _, node := range nodes {
		urls = append(urls, fmt.Sprintf(`"nats://bench:%s@%s"`, s.Plan.ID, node.GetPeerAddress(portOffset)))
	}
	return strings.Join(urls, ", ")
}

func (s system) BuildCommand(node plan.Node) *exec.Cmd {
	return exec.Command(filepath.Join(s.BinaryDirectory, "epilog-peers"),
		"nats-server", "--plan", s.PlanDirectory, "--node", node.Name, "--configuration", s.getConfigurationPath(node))
}

func (system) Connect(node plan.Node) driver.Client { return &client{node: node} }
