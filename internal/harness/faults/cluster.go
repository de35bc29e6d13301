package faults

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/internal/harness/faults/load"
	"github.com/hulvane/epilog/internal/harness/netem"
)

const (
	voterCount, quorumSize = 5, 3
	// spareVoterCount hosts are reserved for voters that a scenario adds.
	spareVoterCount = 2
	// namespacePort is the first port of a node that has its own network namespace.
	namespacePort = 7100
	// statusTimeout ends a request to a paused node.
	statusTimeout = 2 * time.Second
)

// emulatedPath loses and reorders packets in every scenario, beside its own faults.
var emulatedPath = netem.Path{Delay: 2 * time.Millisecond, Jitter: 2 * time.Millisecond, Loss: 0.05}

var regions = []string{"east", "central", "west"}

// node is one server process and its clients.
type node struct {
	devcluster.Node
	hostIndex int
	isVoter   bool
	region    string
	// upstreams is empty unless the node is a follower.
	upstreams []*node
	// lacksUpstream is set while a follower is unhealthy only because all its upstreams are, or were.
	lacksUpstream bool
	// tokenName names a follower's current join token.
	tokenName string
	// directory holds the bundle, with the witness, and DataDirectory.
	directory string
	volume    *volume // nil unless the scenario mounted one on directory.
	http      *load.HTTPClient
	// isRunning is the expected state, so an exit while it is set is a crash.
	isRunning bool
	// isHealthy is false from a fault until the node has caught up again.
	isHealthy bool
	// connectedSince and healthySince are the starts of the node's open checker.Periods, or 0.
	connectedSince, healthySince time.Duration
}

func (n *node) String() string { return n.Name }

func (n *node) isFollower() bool { return len(n.upstreams) > 0 }

func (n *node) getBundleDirectory() string { return filepath.Join(n.directory, "bundle") }

func (n *node) getConfigPath() string { return filepath.Join(n.getBundleDirectory(), "epilog.yaml") }

func (n *node) getEndpoint() load.Endpoint { return load.Endpoint{Node: n.Name, Client: n.http} }

// listStateFlags returns the flags that name the node's configuration and data.
func (n *node) listStateFlags() []string {
	return []string{"--config", n.getConfigPath(), "--data-dir", n.DataDirectory}
}

// excludeNodes returns nodes without those in excluded.
func excludeNodes(nodes []*node, excluded ...*node) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return slices.Contains(excluded, n) })
}

// status is the part of GET /v1/status that scenarios use.
type status struct {
	Ready              bool
	IsLeader           bool `json:"is_leader"`
	Term               uint64
	AppliedIndex       uint64 `json:"applied_index"`
	SnapshotsInstalled int    `json:"snapshots_installed"`
	Parents            []struct{ Name string }
	Catchup            struct{ Phase string }
	Counters           struct {
		CheckpointsWritten int `json:"checkpoints_written"`
		MembersDead        int `json:"members_dead"`
	}
}

func (r *run) fetchJSON(n *node, path string, output any) (http.Header, error) {
	ctx, cancel := context.WithTimeout(r.ctx, statusTimeout)
	defer cancel()
	return n.http.ExchangeJSON(ctx, http.MethodGet, path, nil, output)
}

// getStatus returns the zero status if the node does not answer.
func (r *run) getStatus(n *node) (result status) {
	if _, err := r.fetchJSON(n, "/v1/status", &result); err != nil {
		return status{}
	}
	return result
}

// getMetric returns the value of a series without labels, or 0 if the node does not answer.
func (r *run) getMetric(n *node, name string) float64 {
	ctx, cancel := context.WithTimeout(r.ctx, statusTimeout)
	defer cancel()
	text, _ := n.http.FetchText(ctx, "/metrics")
	_, text, _ = strings.Cut(text, "\n"+name+" ")
	text, _, _ = strings.Cut(text, "\n")
	value, _ := strconv.ParseFloat(text, 64)
	return value
}

func (r *run) listNodes() []*node { return slices.Concat(r.voters, r.replicas, r.followers) }

// listPeers returns the nodes that gossip.
func (r *run) listPeers() []*node { return slices.Concat(r.voters, r.replicas) }

func (r *run) getDeploymentDirectory() string { return filepath.Join(r.Directory, "deployment") }

// createCluster writes the deployment and starts no process.
func (r *run) createCluster(scenario Scenario) {
	replicaCount := scenario.getReplicaCount()
	hostCount := voterCount + replicaCount + spareVoterCount
	if scenario.hasFollowers {
		hostCount += followerCount
		r.createListenerCertificate(hostCount)
	}
	if r.LoopbackPort == 0 {
		network, err := netem.New(hostCount, r.Seed)
		r.skipOnError(err)
		r.addCleanup(network.Close)
		network.UpdatePaths(func(_, _ int, path *netem.Path) { *path = emulatedPath })
		r.network = network
	}
	for i := range voterCount {
		r.voters = append(r.voters, r.describeNode("voter", i+1))
	}
	for i := range replicaCount {
		r.replicas = append(r.replicas, r.describeNode("replica", i+1))
		r.replicas[i].region = cmp.Or(scenario.replicaRegion, r.replicas[i].region)
	}
	r.runEpilog("init", "--dir", r.getDeploymentDirectory(),
		"--voters", r.writeNodeList("voters.csv", r.voters), "--sites", r.writeNodeList("sites.csv", r.replicas))
	token, err := os.ReadFile(filepath.Join(r.getDeploymentDirectory(), "admin-token"))
	r.requireNoError(err)
	r.token = strings.TrimSpace(string(token))
	if scenario.hasFollowers {
		r.describeFollowers()
	}
}

func (r *run) describeNode(role string, number int) *node {
	n := &node{hostIndex: r.hostCount, isVoter: role == "voter", region: regions[r.hostCount%len(regions)]}
	r.hostCount++
	n.Name = fmt.Sprint(role, "-", number)
	host, port := netem.GetAddress(n.hostIndex).String(), namespacePort
	if r.network == nil {
		host, port = "127.0.0.1", r.LoopbackPort+n.hostIndex*devcluster.PortsPerNode
	}
	n.Peer = fmt.Sprint(host, ":", port)
	n.HTTP, n.RESP, n.Etcd = fmt.Sprint("127.0.0.1:", port), fmt.Sprint("127.0.0.1:", port+1),
		fmt.Sprint("127.0.0.1:", port+2)
	n.directory, n.LogPath = filepath.Join(r.Directory, "nodes", n.Name),
		filepath.Join(r.Directory, "logs", n.Name+".log")
	n.DataDirectory = filepath.Join(n.directory, "data")
	n.Command = []string{r.executable, role, "--resp", n.RESP, "--etcd", n.Etcd, "--anonymous-read", "*"}
	if r.tlsConfig == nil {
		n.Command = append(n.Command, "--http", n.HTTP)
	} else {
		// Followers connect to the host's own address, which n.Peer holds too.
		n.HTTP = n.Peer
		n.Command = append(n.Command, "--http", n.HTTP, "--tls-cert", r.getCertificatePath(), "--tls-key",
			r.getKeyPath())
	}
	n.Command = append(n.Command, n.listStateFlags()...)
	return n
}

func (r *run) writeNodeList(fileName string, nodes []*node) (path string) {
	content := []byte("name,address,region,failure_domain\n")
	for _, n := range nodes {
		content = fmt.Appendf(content, "%s,%s,%s,%[1]s\n", n.Name, n.Peer, n.region)
	}
	path = filepath.Join(r.Directory, fileName)
	r.requireNoError(os.WriteFile(path, content, 0o600))
	return path
}

func (r *run) copyBundle(n *node) {
	r.requireNoError(copyDirectory(filepath.Join(r.getDeploymentDirectory(), "nodes", n.Name), n.getBundleDirectory()))
}

// installNodes copies each node's bundle to its directory and returns their clients.
func (r *run) installNodes(nodes ...*node) (endpoints []load.Endpoint) {
	for _, n := range nodes {
		r.copyBundle(n)
		r.addCleanup(func() error {
			n.Kill()
			return nil
		})
		dial := new(net.Dialer).DialContext
		if r.network != nil {
			dial = r.network.Host(n.hostIndex).DialContext
		}
		scheme, dialRESP := "http://", dial
		if r.tlsConfig != nil {
			scheme, dialRESP = "https://", addTLS(dial, r.tlsConfig)
		}
		n.http = load.NewHTTPClient(scheme+n.HTTP, r.token, dial, r.tlsConfig.Clone())
		isEtcdCache := !n.isVoter && n.hostIndex%2 == 1
		if isEtcdCache {
			n.Command = append(n.Command, "--etcd-mode", "cache")
		} else {
			n.Command = append(n.Command, "--etcd-mode", "linearizable")
		}
		etcd, err := load.NewEtcdClient(n.Etcd, r.token, dial, r.tlsConfig, isEtcdCache)
		r.requireNoError(err)
		for _, client := range []load.Client{n.http, load.NewRESPClient(n.RESP, r.token, dialRESP), etcd} {
			endpoints = append(endpoints, load.Endpoint{Node: n.Name, Client: client})
		}
	}
	return endpoints
}

func appendFlags(nodes []*node, flags ...string) {
	for _, n := range nodes {
		n.Command = append(n.Command, flags...)
	}
}

// runOnHost calls action in the node's network namespace, if it has one.
func (r *run) runOnHost(n *node, action func() error) error {
	if r.network == nil {
		return action()
	}
	return r.network.Host(n.hostIndex).RunInside(action)
}

// captureEpilog runs a command as a client of the first replica, and returns its output.
func (r *run) captureEpilog(arguments ...string) (string, error) {
	return r.captureEpilogOnHost(r.replicas[0], arguments...)
}

func (r *run) buildCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, r.executable, arguments...)
	command.Env = []string{"HOME=" + r.Directory, "EPILOG_ENDPOINTS=" + r.replicas[0].HTTP, "EPILOG_TOKEN=" + r.token}
	if r.tlsConfig != nil {
		command.Env = append(command.Env, "EPILOG_TLS_CA="+r.getCertificatePath())
	}
	return command
}

func (r *run) captureEpilogOnHost(n *node, arguments ...string) (string, error) {
	var output []byte
	command := r.buildCommand(r.ctx, arguments...)
	err := r.runOnHost(n, func() (err error) {
		output, err = command.CombinedOutput()
		return err
	})
	return string(output), err
}

// runEpilog runs a command that must succeed.
func (r *run) runEpilog(arguments ...string) {
	r.logEvent("epilog %s", strings.Join(arguments, " "))
	if output, err := r.captureEpilog(arguments...); err != nil {
		r.abortRun("epilog %s: %v: %s", strings.Join(arguments, " "), err, output)
	}
}
