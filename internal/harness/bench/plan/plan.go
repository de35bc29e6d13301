// Package plan describes one benchmark run completely: hosts, nodes, data, load
// and faults. Each host follows the plan alone, so hosts exchange no commands.
// All times count from the start of the run.
package plan

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"strconv"
	"time"

	"github.com/hulvane/epilog/internal/harness/bench/dataset"
	"github.com/hulvane/epilog/internal/harness/bench/workload"
)

const (
	// WriteDrainTime is how long after the last window the writer keeps retrying.
	WriteDrainTime = 8 * time.Second
	// DrainTime is how long after the last window the observers keep recording.
	// It leaves the last write more than the 3 s of the freshness promise.
	DrainTime = WriteDrainTime + 4*time.Second
	// PortsPerNode is the number of consecutive ports that each node owns.
	PortsPerNode = 6

	fileName = "plan.json"
)

// Role distinguishes the nodes that order writes from those at the edge.
type Role string

// The roles.
const (
	Voter   Role = "voter"
	Replica Role = "replica"
	// Follower stores every key, and follows replicas on its own host.
	Follower Role = "follower"
	// ScopedFollower is a Follower that stores only the scope of package dataset.
	ScopedFollower Role = "scoped-follower"
	// RemoteFollower is a scoped site of one server, which follows replicas on another host.
	RemoteFollower Role = "remote-follower"
)

// IsFollower reports whether the node runs "epilog follower".
func (r Role) IsFollower() bool { return r == Follower || r.IsScoped() }

// IsScoped reports whether the node stores only the scope of package dataset.
func (r Role) IsScoped() bool { return r == ScopedFollower || r == RemoteFollower }

// Node is one server process.
type Node struct {
	Name      string `json:"name"`
	Role      Role   `json:"role"`
	Region    string `json:"region"`
	HostIndex int    `json:"host_index"`
	Address   string `json:"address"`
	// FirstPort of a voter or replica is unique in the plan, so hosts may share a machine. That of a follower
	// is unique only among the hosts with one address, since 10,800 servers would otherwise run out of ports.
	FirstPort int `json:"first_port"`
	// HasReadLoad is set if the node serves Settings.ReadsPerSecond.
	HasReadLoad bool `json:"has_read_load,omitempty"`
	// Upstreams are a follower's replicas in order of preference, as indexes of Plan.Nodes.
	// They are equal if it has only one.
	Upstreams [2]int `json:"upstreams,omitzero"`
	// IsUpstream is set if a follower names this node. FollowerCount counts those that prefer it.
	IsUpstream    bool `json:"is_upstream,omitempty"`
	FollowerCount int  `json:"follower_count,omitempty"`
}

// GetPeerAddress returns one of the node's ports as other hosts reach it.
func (n Node) GetPeerAddress(portOffset int) string {
	return net.JoinHostPort(n.Address, strconv.Itoa(n.FirstPort+portOffset))
}

// GetListenAddress returns the address to bind for GetPeerAddress.
func (n Node) GetListenAddress(portOffset int) string {
	return FormatListenAddress(n.Address, n.FirstPort+portOffset)
}

// FormatListenAddress keeps a loopback hostAddress and otherwise selects every
// interface, since a host's own name may resolve to an address that the others do not use.
func FormatListenAddress(hostAddress string, port int) string {
	if !net.ParseIP(hostAddress).IsLoopback() {
		hostAddress = "0.0.0.0"
	}
	return net.JoinHostPort(hostAddress, strconv.Itoa(port))
}

// GetLoopbackAddress returns one of the node's ports as its own host reaches it.
func (n Node) GetLoopbackAddress(portOffset int) string {
	return net.JoinHostPort("127.0.0.1", strconv.Itoa(n.FirstPort+portOffset))
}

// GetLocalPeerAddress returns the address at which the node's own host reaches GetListenAddress.
func (n Node) GetLocalPeerAddress(portOffset int) string {
	if net.ParseIP(n.Address).IsLoopback() {
		return n.GetPeerAddress(portOffset)
	}
	return n.GetLoopbackAddress(portOffset)
}

// Settings are the choices that apply to the whole run.
type Settings struct {
	// System names the driver of the system under test.
	System string `json:"system"`
	// Profile labels the figures.
	Profile          string          `json:"profile"`
	Dataset          dataset.Dataset `json:"dataset"`
	ChangesPerSecond int             `json:"changes_per_second"`
	// ReadsPerSecond is the load on every ReadEvery-th replica and full follower. 0 in either is none.
	// An upstream has no read load, so that its cost is that of its followers.
	ReadsPerSecond int    `json:"reads_per_second"`
	ReadEvery      int    `json:"read_every"`
	ReadProtocol   string `json:"read_protocol"`
	// HotKeyCount, if positive, replaces the skewed read load: nine tenths of the reads miss, and the
	// others go to a set of this many keys that drifts.
	HotKeyCount uint64 `json:"hot_key_count,omitempty"`
	// MemoryLimitMiB, if positive, limits each replica's memory and page cache through a cgroup.
	MemoryLimitMiB int64 `json:"memory_limit_mib,omitempty"`
	// DiskLimitMiB, if positive, fails the run when a replica's files exceed it.
	DiskLimitMiB int64 `json:"disk_limit_mib,omitempty"`
	// WriteProtocol is set by the throughput benchmark only.
	WriteProtocol string `json:"write_protocol,omitempty"`
	// ReadBatchSize reads share one round trip, whose wakeups cost more than the reads.
	ReadBatchSize int `json:"read_batch_size"`
	// Loss is the probability that the network drops a packet, in each direction.
	Loss         float64       `json:"loss"`
	LogRetention time.Duration `json:"log_retention"`
	// StartupTime passes without writes, then WarmUpTime with unmeasured writes.
	StartupTime time.Duration `json:"startup_time"`
	WarmUpTime  time.Duration `json:"warm_up_time"`
	// BasePort answers clock probes on the writer's host. The nodes' ports follow it.
	BasePort int `json:"base_port"`
	// ServerArguments are appended to every node's command line.
	ServerArguments []string `json:"server_arguments,omitempty"`
	// MaxRecordSize limits each host's record file, in bytes. 0 is no limit.
	MaxRecordSize int `json:"max_record_size"`
}

// Plan is one run.
type Plan struct {
	// ID ties record files to their plan.
	ID        string    `json:"id"`
	CreatedAt time.Time `json:"created_at"`
	Settings
	Hosts []Host `json:"hosts"`
	// WriterHostIndex is the first host with a voter. Its clock is the reference.
	WriterHostIndex int `json:"writer_host_index"`
	// Nodes holds the voters, then the replicas, then the followers.
	Nodes []Node `json:"nodes"`
	// Windows are contiguous from time 0.
	Windows []Window `json:"windows"`
	// Faults ascend in At.
	Faults []Fault `json:"faults"`
	// Operations ascend in At.
	Operations []Operation `json:"operations,omitempty"`
}

// End returns when the last window ends.
func (p *Plan) End() time.Duration {
	if len(p.Windows) == 0 {
		return 0
	}
	return p.Windows[len(p.Windows)-1].End()
}

// FindWindow returns the index of the window that contains at, or len(p.Windows) after the last.
func (p *Plan) FindWindow(at time.Duration) int {
	return sort.Search(len(p.Windows), func(i int) bool { return p.Windows[i].End() > at })
}

// FilterNodes returns the nodes for which keep is true.
func (p *Plan) FilterNodes(keep func(Node) bool) []Node {
	return slices.DeleteFunc(slices.Clone(p.Nodes), func(node Node) bool { return !keep(node) })
}

// GetHostNodes returns the nodes of one host.
func (p *Plan) GetHostNodes(hostIndex int) []Node {
	return p.FilterNodes(func(node Node) bool { return node.HostIndex == hostIndex })
}

// GetVoters returns the voters. The first is on the writer's host.
func (p *Plan) GetVoters() []Node {
	return p.FilterNodes(func(node Node) bool { return node.Role == Voter })
}

// ListStealFaults returns the Steal faults that select any node of one host.
func (p *Plan) ListStealFaults(hostIndex int) []Fault {
	nodes := p.GetHostNodes(hostIndex)
	return slices.DeleteFunc(slices.Clone(p.Faults), func(fault Fault) bool {
		return fault.Action != Steal ||
			!slices.ContainsFunc(nodes, func(node Node) bool { return slices.Contains(fault.Nodes, node.Name) })
	})
}

// GetPhases returns the write load of the windows.
func (p *Plan) GetPhases() []workload.Phase {
	phases := make([]workload.Phase, len(p.Windows))
	for i, window := range p.Windows {
		phases[i] = workload.Phase{Start: window.Start, End: window.End(), Load: window.Load}
	}
	return phases
}

// Save writes the plan into directory.
func (p *Plan) Save(directory string) error {
	data, err := json.MarshalIndent(p, "", " ")
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(directory, fileName), data, 0o644)
}

// Load reads the plan that Save wrote.
func Load(directory string) (*Plan, error) {
	path := filepath.Join(directory, fileName)
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var p Plan
	if err := json.Unmarshal(data, &p); err != nil {
		return nil, fmt.Errorf("parse %s: %w", path, err)
	}
	if len(p.Nodes) == 0 || p.WriterHostIndex < 0 || p.WriterHostIndex >= len(p.Hosts) {
		return nil, fmt.Errorf("%s lacks nodes or a writer's host", path)
	}
	return &p, p.validate()
}

// LoadNode reads a plan and finds one of its nodes.
func LoadNode(directory, nodeName string) (*Plan, Node, error) {
	p, err := Load(directory)
	if err != nil {
		return nil, Node{}, err
	}
	i := slices.IndexFunc(p.Nodes, func(node Node) bool { return node.Name == nodeName })
	if i < 0 {
		return nil, Node{}, fmt.Errorf("plan %s has no node %q", p.ID, nodeName)
	}
	return p, p.Nodes[i], nil
}
