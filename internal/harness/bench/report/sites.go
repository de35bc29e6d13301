package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/hulvane/epilog/internal/harness/bench/plan"
	"github.com/hulvane/epilog/internal/harness/bench/record"
)

// Sites holds the figures of a plan with followers. It is zero for any other.
type Sites struct {
	// ByRole ends at the last eligible server of each role. For a scoped role, it covers the transactions
	// that change a key of the scope.
	ByRole []RoleLatency `json:"by_role,omitempty"`
	// BehindUpstream is the time from a full follower's preferred upstream serving a commit until the follower
	// does, over all commits and followers. While a fault has stopped that upstream, BehindFallback takes the
	// follower's other upstream instead. Both are upper bounds within 9%; see record.Histogram.
	BehindUpstream Distribution `json:"behind_upstream,omitzero"`
	BehindFallback Distribution `json:"behind_fallback,omitzero"`
	// ScopeShare is the share of the written value bytes that are in the scope.
	ScopeShare float64     `json:"scope_share,omitempty"`
	Links      []LinkGroup `json:"links,omitempty"`
}

// RoleLatency is the publish-to-fleet latency among the servers of one role.
type RoleLatency struct {
	Role string `json:"role"`
	Distribution
}

// LinkGroup is the traffic on the link of each host of one kind.
type LinkGroup struct {
	Name       string `json:"name"`
	HostCount  int    `json:"host_count"`
	ReceivedMB Spread `json:"received_mb"`
	SentMB     Spread `json:"sent_mb"`
	// OverSingleReplica divides ReceivedMB by the median of the hosts that have only one replica, and that
	// were or were not emptied likewise. It is 0 without such a host.
	OverSingleReplica Spread `json:"over_single_replica"`
}

// Step is one command of an operation.
type Step struct {
	Name      string       `json:"name"`
	KeyCount  int          `json:"key_count,omitempty"`
	Duration  Milliseconds `json:"duration_ms"`
	HasFailed bool         `json:"failed,omitempty"`
}

func (a *analysis) listSteps(windowIndexes []int) (steps []Step) {
	for _, step := range a.history.steps {
		operation := a.plan.Operations[step.OperationIndex]
		if slices.Contains(windowIndexes, a.plan.FindWindow(operation.At)) {
			steps = append(steps, Step{
				step.Name, operation.KeyCount, Milliseconds(step.End - step.Start), step.HasFailed,
			})
		}
	}
	return steps
}

func (a *analysis) summarizeSites(transactions []*transaction, windowIndexes []int) (sites Sites) {
	if !slices.ContainsFunc(a.nodes, func(n *node) bool { return n.Role.IsFollower() }) {
		return sites
	}
	for _, role := range a.roles {
		sites.ByRole = append(sites.ByRole, RoleLatency{role.name, summarizeRegion(transactions, role).Total})
	}
	nodesByName := map[string]*node{}
	for _, n := range a.nodes {
		nodesByName[n.Name] = n
	}
	var behindUpstream, behindFallback record.Histogram
	for _, follower := range a.nodes {
		preferred := nodesByName[a.plan.Nodes[follower.Upstreams[0]].Name]
		fallback := nodesByName[a.plan.Nodes[follower.Upstreams[1]].Name]
		if follower.Role != plan.Follower || preferred == nil || fallback == nil {
			continue
		}
		for _, i := range windowIndexes {
			window := a.plan.Windows[i]
			addLags(&behindUpstream, follower, preferred, window.Start, window.End())
			for _, o := range preferred.outages {
				if o.Action == plan.Kill {
					addLags(&behindFallback, follower, fallback, max(o.Start, window.Start), min(o.End, window.End()))
				}
			}
		}
	}
	sites.BehindUpstream = buildDistribution(int(behindUpstream.Count()), behindUpstream.GetQuantile)
	sites.BehindFallback = buildDistribution(int(behindFallback.Count()), behindFallback.GetQuantile)
	sites.ScopeShare, sites.Links = a.computeScopeShare(transactions), a.summarizeLinks(windowIndexes)
	return sites
}

// addLags counts how much later follower served each commit that upstream first served in [start, end),
// while both were eligible.
func addLags(lags *record.Histogram, follower, upstream *node, start, end time.Duration) {
	const maxLag = time.Hour // It stands for a commit that never arrived.
	events := upstream.observed.Progress
	cursor := replicaCursor{progress: follower.observed.Progress}
	first := sort.Search(len(events), func(i int) bool { return events[i].At >= start })
	for i := max(1, first); i < len(events) && events[i].At < end; i++ {
		event, previous := events[i], events[i-1]
		if event.Index <= previous.Index || upstream.applyEligibility(event.At, never) == 0 {
			continue
		}
		if arrival := follower.applyEligibility(event.At, cursor.advanceTo(event.Index)); arrival != 0 {
			lags.AddDuration(min(maxLag, getElapsed(event.At, arrival)), event.Index-previous.Index)
		}
	}
}

func (a *analysis) computeScopeShare(transactions []*transaction) float64 {
	var scopedBytes, allBytes float64
	for _, t := range transactions {
		for _, change := range t.Changes {
			allBytes += float64(change.ValueSize)
			if a.plan.Dataset.IsInScope(change.Key) {
				scopedBytes += float64(change.ValueSize)
			}
		}
	}
	return divideOrZero(scopedBytes, allBytes)
}

// linkKind identifies a LinkGroup. wasEmptied is set if the host's first node restarted empty in the period.
type linkKind struct {
	replicaCount, followerCount int
	wasEmptied                  bool
}

func (k linkKind) String() string {
	name := fmt.Sprintf("replicas: %d, followers: %d", k.replicaCount, k.followerCount)
	if k.wasEmptied {
		return name + ", emptied"
	}
	return name
}

func (a *analysis) summarizeLinks(windowIndexes []int) (groups []LinkGroup) {
	received, sent := map[linkKind][]float64{}, map[linkKind][]float64{}
	isCounted := map[int]bool{}
	for _, n := range a.nodes {
		planned := a.plan.Hosts[n.HostIndex]
		if isCounted[n.HostIndex] || planned.VoterCount > 0 {
			continue
		}
		isCounted[n.HostIndex] = true
		kind := linkKind{
			replicaCount:  planned.ReplicaCount,
			followerCount: planned.FollowerCount + planned.ScopedFollowerCount + planned.RemoteFollowerCount,
			wasEmptied: slices.ContainsFunc(n.outages, func(o outage) bool {
				return o.Emptied && slices.Contains(windowIndexes, a.findEndWindow(o))
			}),
		}
		var receivedMB, sentMB float64
		for _, i := range windowIndexes {
			link := n.host.Machine[i].Link
			receivedMB, sentMB = receivedMB+float64(link.Received)/1e6, sentMB+float64(link.Sent)/1e6
		}
		received[kind], sent[kind] = append(received[kind], receivedMB), append(sent[kind], sentMB)
	}
	compare := func(x, y linkKind) int { return cmp.Compare(x.String(), y.String()) }
	for _, kind := range slices.SortedFunc(maps.Keys(received), compare) {
		spread := newSpread(received[kind])
		single := newSpread(received[linkKind{replicaCount: 1, wasEmptied: kind.wasEmptied}]).Median
		groups = append(groups, LinkGroup{
			kind.String(), len(received[kind]), spread, newSpread(sent[kind]),
			Spread{divideOrZero(spread.Median, single), divideOrZero(spread.Max, single)},
		})
	}
	return groups
}
