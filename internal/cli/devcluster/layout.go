package devcluster

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/hulvane/epilog/internal/base/fsutil"
	"github.com/hulvane/epilog/internal/base/plural"
	"github.com/hulvane/epilog/internal/cli/bundle"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/system"
	epilognode "github.com/hulvane/epilog/internal/node"
)

// PortsPerNode is the number of consecutive ports of each node. Over TCP they
// serve HTTP, RESP and etcd; over UDP the first two serve peers.
const PortsPerNode = 3

// The layout of a new cluster where Options leaves it open.
const (
	defaultVoterCount   = 5
	defaultReplicaCount = 6
	defaultBasePort     = 7100
)

const layoutFile = "layout.json"

var regions = []string{"east", "central", "west"}

// layout, apart from FollowerCount, stays fixed for the life of a cluster.
type layout struct {
	VoterCount   int `json:"voters"`
	ReplicaCount int `json:"replicas"`
	BasePort     int `json:"base_port"`
	// FollowerCount is that of each replica.
	FollowerCount int `json:"followers,omitzero"`
}

// BuildDeploymentPath returns the directory of the authority and the bundles of
// the cluster in directory.
func BuildDeploymentPath(directory string) string { return filepath.Join(directory, "config") }

func buildDataPath(directory, name string) string { return filepath.Join(directory, "data", name) }

func buildIsolationPath(directory string, node *Node) string {
	if node.Role == peer.Follower { // It has no bundle.
		return filepath.Join(BuildDeploymentPath(directory), node.Name+".isolated")
	}
	return filepath.Join(bundle.BuildPath(BuildDeploymentPath(directory), node.Name), "isolated")
}

func formatLoopback(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

// listSites returns the voters, then the replicas.
func (l *layout) listSites() []system.Site {
	sites := make([]system.Site, l.VoterCount+l.ReplicaCount)
	for i := range sites {
		name := fmt.Sprintf("%s-%d", peer.Voter, i+1)
		if i >= l.VoterCount {
			name = fmt.Sprintf("%s-%d", peer.Replica, i-l.VoterCount+1)
		}
		sites[i] = system.Site{
			Name: name, Address: formatLoopback(l.BasePort + i*PortsPerNode), Region: regions[i%len(regions)],
			FailureDomain: name,
		}
	}
	return sites
}

// chooseLayout returns the layout of the cluster in o.Directory, or of a new one.
func (o *Options) chooseLayout() (chosen layout, exists bool, err error) {
	stored := layout{
		VoterCount: defaultVoterCount, ReplicaCount: defaultReplicaCount, BasePort: cmp.Or(o.BasePort, defaultBasePort),
	}
	err = fsutil.ReadJSON(filepath.Join(BuildDeploymentPath(o.Directory), layoutFile), &stored)
	exists = err == nil
	if !exists && !errors.Is(err, fs.ErrNotExist) {
		return chosen, false, err
	}
	chosen = layout{
		*cmp.Or(o.VoterCount, &stored.VoterCount), *cmp.Or(o.ReplicaCount, &stored.ReplicaCount), stored.BasePort,
		*cmp.Or(o.FollowerCount, &stored.FollowerCount),
	}
	basePort, nodeCount := cmp.Or(o.BasePort, stored.BasePort), chosen.VoterCount+chosen.ReplicaCount
	nodeCount += chosen.ReplicaCount * min(chosen.FollowerCount, 1<<16)
	stored.FollowerCount = chosen.FollowerCount // Followers are not in the log, so their number may change.
	switch {
	case chosen.FollowerCount < 0 || chosen.FollowerCount > 0 && chosen.ReplicaCount == 0:
		return chosen, exists, fmt.Errorf(
			"--followers is %d for each of %d replicas, expected 0, or more with a replica",
			chosen.FollowerCount, chosen.ReplicaCount)
	case exists && chosen != stored:
		return chosen, true, fmt.Errorf(
			"%s holds a cluster of %s and %s; omit --voters and --replicas to resume it, or choose "+
				"another --data-dir",
			o.Directory, plural.FormatCount(stored.VoterCount, "voter"),
			plural.FormatCount(stored.ReplicaCount, "replica"))
	case chosen.VoterCount < 1 || chosen.ReplicaCount < 0:
		return chosen, exists, fmt.Errorf("--voters is %d and --replicas is %d, expected at least 1 and 0",
			chosen.VoterCount, chosen.ReplicaCount)
	case basePort < 1 || nodeCount < 1 || nodeCount > (1<<16-basePort)/PortsPerNode:
		return chosen, exists, fmt.Errorf(
			"%d nodes with %d ports each from --base-port %d do not fit in ports 1 to 65535", nodeCount, PortsPerNode,
			basePort)
	}
	return chosen, exists, nil
}

// createDeployment founds the cluster. It writes the deployment atomically, so that an interrupted
// first run leaves no partial cluster.
func (l *layout) createDeployment(directory string) error {
	staging, err := os.MkdirTemp(directory, ".config")
	if err != nil {
		return err
	}
	defer os.RemoveAll(staging)
	sites := l.listSites()
	if err := bundle.Init(staging, bundle.Layout{
		Voters: sites[:l.VoterCount], Sites: sites[l.VoterCount:], HasShortIndexes: true,
	}); err != nil {
		return err
	}
	for _, voter := range sites[:l.VoterCount] {
		if err := epilognode.PermitFounding(epilognode.Config{
			BundleDirectory: bundle.BuildPath(staging, voter.Name), DataDirectory: buildDataPath(directory, voter.Name),
		}, block.Origin); err != nil {
			return err
		}
	}
	if err := fsutil.WriteJSON(filepath.Join(staging, layoutFile), l, 0o600); err != nil {
		return err
	}
	if err := os.Rename(staging, BuildDeploymentPath(directory)); err != nil {
		return err
	}
	return fsutil.SyncDirectory(directory)
}

// describeNodes returns the nodes of l, not yet started. Peer addresses are part
// of the replicated state, so a new base port moves only the client listeners.
func (o *Options) describeNodes(l layout) []*Node {
	var nodes []*Node
	for i, site := range l.listSites() {
		node := o.describeNode(site.Name, cmp.Or(o.BasePort, l.BasePort)+i*PortsPerNode)
		node.Role, node.Peer = peer.Replica, site.Address
		flags := []string{
			"--config", filepath.Join(bundle.BuildPath(BuildDeploymentPath(o.Directory), site.Name), bundle.ConfigFile),
			// The defaults assume wide-area links; loopback is far faster.
			"--uplink-mbit", "8000",
		}
		if i < l.VoterCount {
			node.Role, flags = peer.Voter, append(flags, "--max-log-mbit", "192", "--max-keys-per-second", "300000")
		} else {
			flags = append(flags, "--etcd-mode", "cache")
		}
		node.Command = o.buildCommand(node, flags...)
		nodes = append(nodes, node)
	}
	return append(nodes, o.describeFollowers(l, nodes)...)
}

// describeNode returns a node without a role and a command, whose listeners start at port.
func (o *Options) describeNode(name string, port int) *Node {
	return &Node{
		Name: name, DataDirectory: buildDataPath(o.Directory, name),
		LogPath: filepath.Join(o.Directory, "logs", name+".log"),
		HTTP:    formatLoopback(port), RESP: formatLoopback(port + 1), Etcd: formatLoopback(port + 2),
	}
}

// buildCommand adds the flags of every role to roleFlags.
func (o *Options) buildCommand(node *Node, roleFlags ...string) []string {
	command := slices.Concat([]string{o.Executable, string(node.Role)}, roleFlags, []string{
		"--data-dir", node.DataDirectory, "--http", node.HTTP, "--resp", node.RESP, "--etcd", node.Etcd,
		"--anonymous-read", bundle.AllPrefixes, "--isolation-file", buildIsolationPath(o.Directory, node),
	})
	if o.LogRetention != 0 {
		command = append(command, "--log-retention", o.LogRetention.String())
	}
	return command
}

// checkPortsFree fails if another process serves a client address of nodes. Its
// answers could otherwise pass for a node's readiness.
func checkPortsFree(nodes []*Node) error {
	for _, node := range nodes {
		for _, address := range []string{node.HTTP, node.RESP, node.Etcd} {
			listener, err := net.Listen("tcp", address)
			if err != nil {
				return fmt.Errorf("%w; stop the process that uses this port of %s, or choose another --base-port", err,
					node.Name)
			}
			listener.Close()
		}
	}
	return nil
}

// IsTemporaryExecutable reports whether `go run` built path, in its temporary
// directory or its cache.
func IsTemporaryExecutable(path string) bool {
	const cacheEntryNameSize = 64 + len("-d") // A SHA-256 in hexadecimal, and a suffix.
	parent := filepath.Base(filepath.Dir(path))
	return parent == "exe" && strings.Contains(path, "go-build") ||
		len(parent) == cacheEntryNameSize && strings.HasSuffix(parent, "-d")
}

// preserveExecutable copies an executable that `go run` will delete into the
// cluster's directory, so that each Node.Command keeps working.
func (o *Options) preserveExecutable() error {
	if !IsTemporaryExecutable(o.Executable) {
		return nil
	}
	content, err := os.ReadFile(o.Executable)
	if err != nil {
		return err
	}
	o.Executable = filepath.Join(o.Directory, "bin", "epilog")
	if err := os.MkdirAll(filepath.Dir(o.Executable), 0o700); err != nil {
		return err
	}
	return fsutil.WriteFileAtomic(o.Executable, content, 0o755)
}
