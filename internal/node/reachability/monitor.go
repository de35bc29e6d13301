// Package reachability decides whether a node reaches a voter or a majority of the sites, for /readyz?max_lag.
//
// The evidence is a leader's confirmation or, without one, the answers to probes. Membership cannot serve: sites
// that are cut off together need up to tens of minutes to declare the others dead.
// journal/reachability.md derives the error rates and the cost.
package reachability

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/model/system"
)

const (
	// evidenceLifetime is how long a confirmation or an answer counts, and so how late a partition is noticed.
	evidenceLifetime = 10 * time.Second
	// probeInterval is the age at which evidence is renewed, and the least time between two probes of one node.
	probeInterval = 2 * time.Second
	// A node that gets no answer from any peer for maxSilence is disconnected before its evidence expires. After
	// suspiciousSilence it does not wait for the first stage, since gossip may only be trying peers that are down.
	suspiciousSilence, maxSilence = time.Second, 3 * time.Second
	// sampleSize bounds the sites that a node probes at first. The decision is exact in a fleet of at most that many.
	// If a fifth of a larger fleet is unreachable, the sample lacks a majority with a probability of 1e-7.
	sampleSize = 64
	// The sample lacks a majority at 7% of the nodes if two fifths are unreachable. So it grows up to maxSampleSize if
	// at least minCloseAnswerCount of it answer. A smaller minority, which is the usual one, probes no further site.
	maxSampleSize, minCloseAnswerCount = 400, 20
	// decisiveMargin ends the count early in a larger fleet: once the sites that answer outnumber the others by
	// that many, the rest of the sample is not probed. A minority of a share s of the sites gets such a margin
	// with a probability of at most (s/(1-s))^decisiveMargin.
	decisiveMargin = 12
	// verdictLifetime is how long a peer's own verdict counts. It spans two rounds of probes.
	verdictLifetime = 2*probeInterval + time.Second
	// maxSearchCount bounds a disconnected node's concurrent probes of nodes that did not answer last time.
	// Each repeats a handshake for seconds, and the node's link may be the reason why it is disconnected.
	maxSearchCount = 4
)

// stages says how many groups are probed once the evidence has reached an age. The first is later than a usual
// election, which therefore causes no probe. The third includes the voters, so few of a large fleet's nodes ever probe
// a voter, and none of them continually. The last leaves time for a handshake and a call within evidenceLifetime.
var stages = []struct {
	age        time.Duration
	groupCount int
}{
	{3500 * time.Millisecond, 16}, {5 * time.Second, 40}, {6500 * time.Millisecond, sampleSize + 1},
	{7500 * time.Millisecond, 160}, {8200 * time.Millisecond, maxSampleSize + 1},
}

// target is a node that may be probed.
type target struct {
	name                 string
	probedAt, answeredAt time.Time
	// isResponsive is the result of the last probe that has ended.
	isResponsive, isPending bool
	// isCutOff is what its last answer said.
	isCutOff bool
}

// Result is the outcome of a probe.
type Result int

// The results. CutOff is an answer that says that the peer's own HasConnectionEvidence is false.
const (
	NoAnswer Result = iota
	Answered
	CutOff
)

// group holds the replicas of one site, or the voters. An answer from any of them reaches it.
type group struct {
	targets []*target
	// isOwn marks the site of this replica, which needs no answer.
	isOwn bool
	// isRequired is false for a site in maintenance, which counts only if it answers.
	isRequired bool
}

// Monitor chooses the probes and evaluates their results. It performs no I/O and is not safe for concurrent use.
type Monitor struct {
	self        string
	seed        uint64
	confirmedAt time.Time
	// contactAt is the last time of a confirmation, or of an answer from any peer.
	contactAt time.Time
	// sites is the sample, in a random order that does not change. A stable sample needs its handshakes only once,
	// and gives a minority one chance of a misleading draw instead of one in each interval.
	sites []group
	// extension continues the sample up to maxSampleSize.
	extension []group
	voters    group
	isSampled bool
	targets   map[string]*target
}

// NewMonitor returns the Monitor of the node called self. seed selects the sample, and must differ between nodes
// so that each site receives an equal share of the probes.
func NewMonitor(self string, seed uint64) *Monitor { return &Monitor{self: self, seed: seed} }

// SetRoster draws the sample. Nodes that stay in it keep their results.
func (m *Monitor) SetRoster(voters, replicas []system.Site) {
	previous := m.targets
	m.targets = map[string]*target{}
	buildGroup := func(nodes []system.Site) (result group) {
		for _, node := range nodes {
			result.isRequired = result.isRequired || !node.Maintenance
			if node.Name == m.self {
				result.isOwn = true
				continue
			}
			m.targets[node.Name] = cmp.Or(previous[node.Name], &target{name: node.Name})
			result.targets = append(result.targets, m.targets[node.Name])
		}
		return result
	}
	m.voters = group{targets: buildGroup(voters).targets} // A voter must reach another one.

	type rankedSite struct {
		name string
		rank uint64
	}
	var ranked []rankedSite
	replicasBySite := map[string][]system.Site{}
	for _, replica := range replicas {
		name := replica.GetSiteName()
		if replicasBySite[name] == nil {
			ranked = append(ranked, rankedSite{name, m.computeRank(name)})
		}
		replicasBySite[name] = append(replicasBySite[name], replica)
	}
	slices.SortFunc(ranked, func(a, b rankedSite) int { return cmp.Compare(a.rank, b.rank) })
	m.sites, m.isSampled = nil, len(ranked) > sampleSize
	for _, site := range ranked[:min(len(ranked), maxSampleSize)] {
		m.sites = append(m.sites, buildGroup(replicasBySite[site.name]))
	}
	count := min(len(m.sites), sampleSize)
	m.sites, m.extension = m.sites[:count], m.sites[count:]
}

// computeRank depends on no other site, so a change of the roster keeps the rest of the sample.
func (m *Monitor) computeRank(siteName string) uint64 {
	digest := sha256.Sum256(append(binary.BigEndian.AppendUint64(nil, m.seed), siteName...))
	return binary.BigEndian.Uint64(digest[:])
}

// RecordConfirmation notes that the node was connected at confirmedAt, by other evidence than probes.
func (m *Monitor) RecordConfirmation(confirmedAt time.Time) {
	if confirmedAt.After(m.confirmedAt) {
		m.confirmedAt = confirmedAt
	}
	m.RecordContact(confirmedAt)
}

// RecordContact notes that some peer answered at contactAt, which proves no connection by itself.
func (m *Monitor) RecordContact(contactAt time.Time) {
	if contactAt.After(m.contactAt) {
		m.contactAt = contactAt
	}
}

// IsConfirmed reports whether a confirmation is so recent that the Monitor needs neither probes nor a roster.
func (m *Monitor) IsConfirmed(now time.Time) bool { return now.Sub(m.confirmedAt) < probeInterval }

// RecordResult ends a probe that StartProbes has returned.
func (m *Monitor) RecordResult(now time.Time, name string, result Result) {
	if t := m.targets[name]; t != nil {
		t.isPending, t.isResponsive = false, result != NoAnswer
		if t.isResponsive {
			t.answeredAt, t.isCutOff = now, result == CutOff
			m.RecordContact(now)
		}
	}
}

// IsConnected reports whether the node has reached a voter or a majority of the sites within evidenceLifetime.
func (m *Monitor) IsConnected(now time.Time) bool {
	return m.HasConnectionEvidence(now) && !m.isOutvoted(now)
}

// isOutvoted reports whether the node's only evidence is a sample, most of whose answers say that they are cut off.
//
// A sample misleads 4% of the nodes of a minority of 40%. But at least decisiveMargin sites have then answered,
// and each has drawn its own sample, so half of them are misled too only a few times in a million. Their verdicts
// do not depend on this function, or a side could keep itself disconnected after the partition has ended.
func (m *Monitor) isOutvoted(now time.Time) bool {
	since := now.Add(-evidenceLifetime)
	hasReachedVoter := slices.ContainsFunc(m.voters.targets, func(t *target) bool { return t.answeredAt.After(since) })
	if !m.isSampled || m.confirmedAt.After(since) || hasReachedVoter {
		return false
	}
	margin := 0
	for _, t := range m.targets {
		if isRecent := now.Sub(t.answeredAt) < verdictLifetime; isRecent && t.isCutOff {
			margin++
		} else if isRecent {
			margin--
		}
	}
	return margin > 0
}

// HasConnectionEvidence is IsConnected without the verdicts of other nodes.
func (m *Monitor) HasConnectionEvidence(now time.Time) bool {
	if now.Sub(m.contactAt) > maxSilence {
		return m.hasEvidence(now, 0) // Only a site that is a majority by itself passes.
	}
	return m.hasEvidence(now, evidenceLifetime)
}

func (m *Monitor) hasEvidence(now time.Time, maxAge time.Duration) bool {
	since := now.Add(-maxAge)
	if m.confirmedAt.After(since) {
		return true
	}
	_, isSufficient := m.countNeededGroups(func(t *target) bool { return t.answeredAt.After(since) })
	return isSufficient
}

// countNeededGroups returns how many groups, in the order of sites, voters and extension, prove a connection if the
// targets that satisfy hasAnswered have answered. If they prove none, it returns the number without the extension.
//
// A site that was not probed counts as one that did not answer. So leaving out probes can never turn a minority
// into a majority, and the targets that sufficed once suffice again.
func (m *Monitor) countNeededGroups(hasAnswered func(*target) bool) (groupCount int, isSufficient bool) {
	margin := 0
	countSites := func(sites []group) (siteCount int, isSufficient bool) {
		for index, site := range sites {
			if site.isOwn || slices.ContainsFunc(site.targets, hasAnswered) {
				margin++
			} else if site.isRequired {
				margin--
			}
			if m.isSampled && margin >= decisiveMargin {
				return index + 1, true
			}
		}
		return len(sites), margin > 0
	}
	if siteCount, isSufficient := countSites(m.sites); isSufficient {
		return siteCount, true
	} else if groupCount = len(m.sites) + 1; slices.ContainsFunc(m.voters.targets, hasAnswered) {
		return groupCount, true
	} else if siteCount, isSufficient := countSites(m.extension); isSufficient {
		return groupCount + siteCount, true
	}
	return groupCount, false
}

// isSampleClose reports whether so many of the first sites answer that a majority of the fleet may do so.
func (m *Monitor) isSampleClose() bool {
	answerCount := 0
	for _, site := range m.sites {
		if site.isOwn || slices.ContainsFunc(site.targets, func(t *target) bool { return t.isResponsive }) {
			answerCount++
		}
	}
	return answerCount >= minCloseAnswerCount
}

// StartProbes returns the names of the nodes to probe now. The caller must report each to RecordResult.
//
// It first repeats only the probes that proved the connection last time, which need no handshake. It adds other
// targets in stages, while the evidence keeps aging.
func (m *Monitor) StartProbes(now time.Time) (names []string) {
	if m.hasEvidence(now, probeInterval) {
		return nil
	}
	repeatedGroupCount, _ := m.countNeededGroups(func(t *target) bool { return t.isResponsive })
	searchedGroupCount := 0
	if now.Sub(m.contactAt) > suspiciousSilence {
		searchedGroupCount = stages[0].groupCount
	}
	for _, stage := range stages {
		if !m.hasEvidence(now, stage.age) {
			searchedGroupCount = stage.groupCount
		}
	}
	isCutOff := !m.HasConnectionEvidence(now)
	names = startGroups(now, append(slices.Clip(m.sites), m.voters), max(repeatedGroupCount, searchedGroupCount),
		searchedGroupCount, isCutOff)
	if !m.isSampleClose() {
		searchedGroupCount = 0
	}
	// The extension has its own search, so it does not delay the discovery that a partition has ended.
	firstCount := len(m.sites) + 1
	return append(names,
		startGroups(now, m.extension, repeatedGroupCount-firstCount, searchedGroupCount-firstCount, isCutOff)...)
}

// startGroups probes the responsive targets of the first repeatedCount groups, and searches among the others of the
// first searchedCount.
func startGroups(now time.Time, groups []group, repeatedCount, searchedCount int, isCutOff bool) (names []string) {
	var repeated, searched []*target
	pendingSearchCount := 0
	for index, g := range groups {
		for _, t := range g.targets {
			isDue := !t.isPending && now.Sub(t.probedAt) >= probeInterval
			isRepeated := t.isResponsive && index < repeatedCount
			switch {
			case t.isPending && !isRepeated:
				pendingSearchCount++
			case isDue && isRepeated:
				repeated = append(repeated, t)
			case isDue && index < searchedCount:
				searched = append(searched, t)
			}
		}
	}
	if isCutOff {
		slices.SortStableFunc(searched, func(a, b *target) int { return a.probedAt.Compare(b.probedAt) })
		searched = searched[:min(len(searched), max(0, maxSearchCount-pendingSearchCount))]
	}
	for _, t := range slices.Concat(repeated, searched) {
		t.isPending, t.probedAt = true, now
		names = append(names, t.name)
	}
	return names
}
