package plan

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/hulvane/epilog/internal/cli/textfile"
	"github.com/hulvane/epilog/internal/harness/sim/simnet"
)

// The link rates of the reference scenario.
const (
	ReplicaBitsPerSecond = 200e6
	VoterBitsPerSecond   = 1e9
)

var referenceRegions = simnet.RegionNames[:]

// GetReferenceRoundTrip returns the round trip between two regions of the
// reference scenario, or 0 if it lacks one of them.
func GetReferenceRoundTrip(region, otherRegion string) time.Duration {
	i, j := slices.Index(referenceRegions, region), slices.Index(referenceRegions, otherRegion)
	if i < 0 || j < 0 {
		return 0
	}
	return simnet.RoundTrip(simnet.Region(i), simnet.Region(j))
}

// GetNearestVoters returns the voters with the shortest reference round trip to node.
func (p *Plan) GetNearestVoters(node Node) []Node {
	compare := func(a, b Node) int {
		return cmp.Compare(GetReferenceRoundTrip(a.Region, node.Region), GetReferenceRoundTrip(b.Region, node.Region))
	}
	nearest := slices.MinFunc(p.GetVoters(), compare)
	return p.FilterNodes(func(other Node) bool { return other.Role == Voter && compare(other, nearest) == 0 })
}

// ComputeMinLatency returns the physical floor of a write's latency at replica, with voters[0] as the
// leader. The write reaches replica from some voter, once that one has heard from a majority.
func ComputeMinLatency(voters []Node, replica Node) time.Duration {
	getDelay := func(from, to Node) time.Duration {
		if from.HostIndex == to.HostIndex {
			return 0
		}
		return GetReferenceRoundTrip(from.Region, to.Region) / 2
	}
	var latencies []time.Duration
	for _, sender := range voters {
		var acknowledgements []time.Duration
		for _, voter := range voters {
			acknowledgements = append(acknowledgements, getDelay(voters[0], voter)+getDelay(voter, sender))
		}
		slices.Sort(acknowledgements)
		latencies = append(latencies, acknowledgements[len(voters)/2]+getDelay(sender, replica))
	}
	return slices.Min(latencies)
}

// Host is one machine.
type Host struct {
	// Address is the host name or IP address at which other hosts reach it.
	Address      string `json:"address"`
	Region       string `json:"region"`
	VoterCount   int    `json:"voter_count"`
	ReplicaCount int    `json:"replica_count"`
	// StandbyCount of the replicas are only the second upstream of a site. Each other replica is a site.
	StandbyCount int `json:"standby_count,omitempty"`
	// The followers of each Role on the whole host.
	FollowerCount       int `json:"follower_count,omitempty"`
	ScopedFollowerCount int `json:"scoped_follower_count,omitempty"`
	RemoteFollowerCount int `json:"remote_follower_count,omitempty"`
}

// BuildReferenceHosts spreads voters over the first three reference regions and
// replicas over all six. Each node has its own host, except that the first
// replica shares the writer's. voterCount must be positive.
func BuildReferenceHosts(voterCount, replicaCount int, getAddress func(hostIndex int) string) []Host {
	const voterRegionCount = 3
	var hosts []Host
	for i := range voterCount {
		hosts = append(hosts, Host{
			Address: getAddress(len(hosts)), Region: referenceRegions[i%voterRegionCount], VoterCount: 1,
		})
	}
	hosts[0].ReplicaCount = 1
	for i := 1; i < replicaCount; i++ {
		hosts = append(hosts, Host{
			Address: getAddress(len(hosts)), Region: referenceRegions[i%len(referenceRegions)], ReplicaCount: 1,
		})
	}
	return hosts
}

// ParseHosts reads CSV with the columns address, region, voters and replicas, and optionally
// followers and scoped_followers.
func ParseHosts(input io.Reader) ([]Host, error) {
	table, err := textfile.OpenTable(textfile.Decode(input), "address")
	if err != nil {
		return nil, err
	}
	for _, column := range []string{"region", "voters", "replicas"} {
		if table.FindColumn(column) < 0 {
			return nil, fmt.Errorf("header %q has no column %q", table.Columns(), column)
		}
	}
	var hosts []Host
	err = table.ScanRows(func(row textfile.Row) error {
		getField := func(column string) string { return strings.TrimSpace(row.Field(table.FindColumn(column))) }
		voterCount, voterErr := strconv.ParseUint(getField("voters"), 10, 8)
		replicaCount, replicaErr := strconv.ParseUint(getField("replicas"), 10, 10)
		if voterErr != nil || replicaErr != nil || voterCount+replicaCount == 0 {
			return textfile.Errorf(row.Line,
				"voters is %q and replicas is %q, expected integers up to 255 and 1023, not both 0", getField("voters"),
				getField("replicas"))
		}
		host := Host{
			Address: getField("address"), Region: getField("region"), VoterCount: int(voterCount),
			ReplicaCount: int(replicaCount),
		}
		for column, count := range map[string]*int{
			"followers": &host.FollowerCount, "scoped_followers": &host.ScopedFollowerCount,
		} {
			if table.FindColumn(column) < 0 {
				continue
			}
			parsed, err := strconv.ParseUint(cmp.Or(getField(column), "0"), 10, 10)
			if *count = int(parsed); err != nil {
				return textfile.Errorf(row.Line, "%s is %q, expected an integer up to 1023", column, getField(column))
			}
		}
		if host.Address == "" || host.Region == "" {
			return textfile.Errorf(row.Line, "address or region is empty")
		}
		hosts = append(hosts, host)
		return nil
	})
	return hosts, err
}

// NetworkState is what the network must do from At until the next state.
type NetworkState struct {
	At   time.Duration
	Loss float64
	// Partitions are the Isolate and Cut faults in force.
	Partitions []Fault
}

// GetNetworkSchedule returns the initial state of the network and each change.
func (p *Plan) GetNetworkSchedule() []NetworkState {
	getLoss := func(windowIndex int) float64 {
		if windowIndex < len(p.Windows) && p.Windows[windowIndex].Loss != nil {
			return *p.Windows[windowIndex].Loss
		}
		return p.Loss
	}
	changeTimes := []time.Duration{0}
	for i, window := range p.Windows {
		if getLoss(i) != getLoss(i+1) {
			changeTimes = append(changeTimes, window.End())
		}
	}
	var partitions []Fault
	for _, fault := range p.Faults {
		if fault.Action == Isolate || fault.Action == Cut {
			partitions = append(partitions, fault)
			changeTimes = append(changeTimes, fault.At, fault.End())
		}
	}
	slices.Sort(changeTimes)
	var states []NetworkState
	for _, at := range slices.Compact(changeTimes) {
		active := slices.DeleteFunc(slices.Clone(partitions), func(fault Fault) bool {
			return at < fault.At || at >= fault.End()
		})
		states = append(states, NetworkState{at, getLoss(p.FindWindow(at)), active})
	}
	return states
}
