package receiver

import (
	"iter"
	"maps"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/replication/catchup/protocol"
)

// tier orders sources by preference.
type tier int

const (
	nearTier  tier = iota // replicas in this region
	farTier               // replicas elsewhere
	voterTier             // the last resort
	tierCount
)

// tierSizes is the number of sources in each tier. Twelve neighbors almost always
// hold some chunk that a receiver lacks, and ten sources on small hosts together
// keep a small host busy.
var tierSizes = [tierCount]int{nearTier: 12, farTier: 10, voterTier: 3}

// maxSitePeerCount follows from the three replicas that a site may have. A site is recognized by its
// failure domain, because its label is in the state that an empty replica lacks. A larger domain is no site.
const maxSitePeerCount = 2

// slotMask is a set of indexes into sourcePool.slots.
type slotMask uint32

const allSlots = ^slotMask(0)

func (m slotMask) count() int { return bits.OnesCount32(uint32(m)) }

// source is a peer that the receiver polls and fetches from.
type source struct {
	info peer.Info
	tier tier
	slot slotMask
	// offer answers offerRequest. Both are zero before the first answer.
	offer        protocol.Offer
	offerRequest protocol.Request
	// The newest range of the local log started at offerRangeStart when offerRequest was sent, and at pollRangeStart
	// when poll was.
	offerRangeStart, pollRangeStart uint64
	// poll is in flight if its ID is not 0.
	poll                  Action
	nextPollAt, busyUntil time.Duration
	// After a refusal, only one request starts before spacedUntil. That one sets nextRequestAt.
	spacedUntil, nextRequestAt time.Duration
	// deliveredAt is when the last transfer succeeded, or else when the source was added.
	deliveredAt time.Duration
	flow        flowMeter
}

// getRate returns the bytes per second to expect: the offered rate at first, and
// the measured rate as transfers accumulate.
func (s *source) getRate() float64 {
	const offerWeightSeconds = 0.25
	offered := float64(s.offer.BytesPerSecond)
	return min(offered, (s.flow.recentBytes+offered*offerWeightSeconds)/(s.flow.recentSeconds+offerWeightSeconds))
}

func (s *source) hasSpareCapacity() bool {
	return s.offer.BytesPerSecond > protocol.LastResortBytesPerSecond && !s.isRefusing()
}

// isRefusing reports whether the source has refused every request for longer than its backlog can last.
func (s *source) isRefusing() bool {
	return s.flow.pendingCount == 0 && s.busyUntil > s.deliveredAt+rateHorizon
}

// admitsTransfer reports whether a request has a chance of being admitted. A source is trusted with little
// more than it has delivered: the first to answer a poll would otherwise get every request.
func (s *source) admitsTransfer(now time.Duration) bool {
	backlog := float64(s.offer.BytesPerSecond) * protocol.MaxBacklog.Seconds()
	return now >= max(s.busyUntil, s.nextRequestAt) &&
		s.flow.pendingBytes < min(backlog, s.flow.recentBytes+typicalResponseSize)
}

// sourcePool holds the known peers and the sample of them that is in use.
type sourcePool struct {
	// candidates are in random order. cursors point at the next one to try.
	candidates [tierCount][]peer.Info
	cursors    [tierCount]int
	// regionOffset and fleetOffset are this node's position by name in [0, 1), among the
	// region's replicas and among all.
	regionOffset, fleetOffset float64
	// siteNames are the candidates in this node's site, which are always sources.
	siteNames []string
	// siteRank counts those whose names precede this node's.
	siteRank      int
	excludedUntil map[string]time.Duration
	// isAlive holds the peers that membership reports alive. Each is removed once
	// tried, so an outdated report cannot keep the rotation from the other candidates.
	isAlive map[string]bool
	offered offeredChunks

	slots [32]*source
	// tierSlots partitions the occupied slots.
	tierSlots [tierCount]slotMask
}

func (p *sourcePool) setCandidates(self peer.Info, peers []peer.Info, random *rand.Rand) {
	p.candidates, p.cursors = [tierCount][]peer.Info{}, [tierCount]int{}
	p.siteNames = nil
	for _, index := range random.Perm(len(peers)) {
		switch candidate := peers[index]; {
		case candidate.Name == self.Name:
		case candidate.Role == peer.Voter && candidate.Region == self.Region:
			p.candidates[voterTier] = slices.Insert(p.candidates[voterTier], 0, candidate)
		case candidate.Role == peer.Voter:
			p.candidates[voterTier] = append(p.candidates[voterTier], candidate)
		case candidate.Region == self.Region:
			p.candidates[nearTier] = append(p.candidates[nearTier], candidate)
			if self.FailureDomain != "" && candidate.FailureDomain == self.FailureDomain {
				p.siteNames = append(p.siteNames, candidate.Name)
			}
		default:
			p.candidates[farTier] = append(p.candidates[farTier], candidate)
		}
	}
	if len(p.siteNames) > maxSitePeerCount {
		p.siteNames = nil
	}
	slices.Sort(p.siteNames)
	p.siteRank, _ = slices.BinarySearch(p.siteNames, self.Name)
	p.regionOffset = computeOffset(self, p.candidates[nearTier])
	p.fleetOffset = computeOffset(self, slices.Concat(p.candidates[nearTier], p.candidates[farTier]))
}

func computeOffset(self peer.Info, others []peer.Info) float64 {
	precedingCount := 0
	for _, other := range others {
		if other.Name < self.Name {
			precedingCount++
		}
	}
	return float64(precedingCount) / float64(len(others)+1)
}

func (p *sourcePool) countOtherReplicas() int {
	return len(p.candidates[nearTier]) + len(p.candidates[farTier])
}

// isImportedHere divides the chunks among the replicas of a site, which would otherwise
// request the same ones before either could offer them to the other.
func (p *sourcePool) isImportedHere(chunk Chunk) bool {
	return chunk.Index%(len(p.siteNames)+1) == p.siteRank
}

func (p *sourcePool) isInSite(s *source) bool { return slices.Contains(p.siteNames, s.info.Name) }

func (p *sourcePool) setAlivePeers(names []string) {
	p.isAlive = make(map[string]bool, len(names))
	for _, name := range names {
		p.isAlive[name] = true
	}
}

func (p *sourcePool) excludePeer(now time.Duration, name string, duration time.Duration) {
	if p.excludedUntil == nil {
		p.excludedUntil = map[string]time.Duration{}
	}
	maps.DeleteFunc(p.excludedUntil, func(_ string, until time.Duration) bool { return until <= now })
	p.excludedUntil[name] = now + duration
}

func (p *sourcePool) getOccupiedSlots() slotMask {
	return p.tierSlots[nearTier] | p.tierSlots[farTier] | p.tierSlots[voterTier]
}

func (p *sourcePool) hasSpareCandidate(checked tier) bool {
	return p.tierSlots[checked].count() < len(p.candidates[checked])
}

// fillTier adds candidates in rotation until the tier is full.
func (p *sourcePool) fillTier(now time.Duration, filled tier) {
	candidates := p.candidates[filled]
	for tried := 0; tried < len(candidates) && p.tierSlots[filled].count() < tierSizes[filled]; tried++ {
		p.addSource(now, filled, candidates[p.cursors[filled]])
		p.cursors[filled] = (p.cursors[filled] + 1) % len(candidates)
	}
}

// addMatchingSources adds the candidates whose names match until the tier is full.
func (p *sourcePool) addMatchingSources(now time.Duration, filled tier, matches func(name string) bool) {
	for _, candidate := range p.candidates[filled] {
		if p.tierSlots[filled].count() < tierSizes[filled] && matches(candidate.Name) {
			p.addSource(now, filled, candidate)
		}
	}
}

// replaceUnreachableSource gives the slot of a removed source to an alive candidate
// of its tier, if there is one. Rotation alone takes a PollTimeout for each absent peer.
func (p *sourcePool) replaceUnreachableSource(now time.Duration, removed *source) {
	delete(p.isAlive, removed.info.Name)
	occupied := p.getOccupiedSlots()
	for _, candidate := range p.candidates[removed.tier] {
		if p.getOccupiedSlots() == occupied && p.isAlive[candidate.Name] {
			delete(p.isAlive, candidate.Name)
			p.addSource(now, removed.tier, candidate)
		}
	}
}

// addSource ignores a peer that is excluded or already a source. A slot must be free.
func (p *sourcePool) addSource(now time.Duration, sourceTier tier, info peer.Info) {
	if now < p.excludedUntil[info.Name] || p.findByName(info.Name) != nil {
		return
	}
	index := bits.TrailingZeros32(uint32(^p.getOccupiedSlots()))
	p.slots[index] = &source{info: info, tier: sourceTier, slot: 1 << index, deliveredAt: now}
	p.tierSlots[sourceTier] |= 1 << index
}

// scan yields the sources in mask. The loop may remove the current one.
func (p *sourcePool) scan(mask slotMask) iter.Seq[*source] {
	return func(yield func(*source) bool) {
		for rest := mask & p.getOccupiedSlots(); rest != 0; rest &= rest - 1 {
			if !yield(p.slots[bits.TrailingZeros32(uint32(rest))]) {
				return
			}
		}
	}
}

func (p *sourcePool) selectSlots(predicate func(*source) bool) (mask slotMask) {
	for candidate := range p.scan(allSlots) {
		if predicate(candidate) {
			mask |= candidate.slot
		}
	}
	return mask
}

func (p *sourcePool) find(predicate func(*source) bool) *source {
	for candidate := range p.scan(allSlots) {
		if predicate(candidate) {
			return candidate
		}
	}
	return nil
}

func (p *sourcePool) findByName(name string) *source {
	return p.find(func(candidate *source) bool { return candidate.info.Name == name })
}

// findBest returns the source in mask with the highest score, or nil.
func (p *sourcePool) findBest(mask slotMask, getScore func(*source) float64) (best *source) {
	for candidate := range p.scan(mask) {
		if best == nil || getScore(candidate) > getScore(best) {
			best = candidate
		}
	}
	return best
}
