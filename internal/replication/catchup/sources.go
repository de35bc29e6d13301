package catchup

import (
	"iter"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/hulvane/epilog/internal/model/peer"
)

// tier orders sources by preference.
type tier int

const (
	nearTier  tier = iota // replicas in this region
	farTier               // replicas elsewhere
	voterTier             // the last resort
	tierCount
)

// slotMask is a set of indexes into sourceSet.slots.
type slotMask uint32

const allSlots = ^slotMask(0)

func (m slotMask) count() int { return bits.OnesCount32(uint32(m)) }

// source is a peer that the receiver polls and fetches from.
type source struct {
	info peer.Info
	tier tier
	slot slotMask
	// offer answers offerRequest. Both are zero before the first answer.
	offer        Offer
	offerRequest Request
	// poll is in flight if its ID is not 0.
	poll                  Action
	nextPollAt, busyUntil time.Duration
	transferCount         int
	receivedBytes         uint64
	// busyTime is the time spent waiting after refusals since the last transfer.
	busyTime time.Duration
	// isSlow is set if busyTime exceeded slowTransferTime, or a transfer in flight or
	// the last one exceeded getSlowTransferTime.
	isSlow bool
}

func (s *source) wasRecentlyBusy(now time.Duration) bool {
	return s.busyUntil > 0 && now < s.busyUntil+slowTransferTime
}

// sourceSet holds the known peers and the sample of them that is in use.
type sourceSet struct {
	// candidates are in random order. cursors point at the next one to try.
	candidates [tierCount][]peer.Info
	cursors    [tierCount]int
	// nearHashes are the name hashes of the near candidates.
	nearHashes    []uint64
	excludedUntil map[string]time.Duration
	// isAlive holds the peers that membership reports alive. Each is removed once
	// tried, so an outdated report cannot keep the rotation from the other candidates.
	isAlive map[string]bool

	slots [32]*source
	// tierSlots partitions the occupied slots.
	tierSlots [tierCount]slotMask
}

func (s *sourceSet) setCandidates(self peer.Info, peers []peer.Info, random *rand.Rand) {
	s.candidates, s.cursors, s.nearHashes = [tierCount][]peer.Info{}, [tierCount]int{}, nil
	excludedUntil := map[string]time.Duration{}
	for _, index := range random.Perm(len(peers)) {
		candidate := peers[index]
		if until, isExcluded := s.excludedUntil[candidate.Name]; isExcluded {
			excludedUntil[candidate.Name] = until
		}
		switch {
		case candidate.Name == self.Name:
		case candidate.Role == peer.Voter && candidate.Region == self.Region:
			s.candidates[voterTier] = slices.Insert(s.candidates[voterTier], 0, candidate)
		case candidate.Role == peer.Voter:
			s.candidates[voterTier] = append(s.candidates[voterTier], candidate)
		case candidate.Region == self.Region:
			s.candidates[nearTier] = append(s.candidates[nearTier], candidate)
			s.nearHashes = append(s.nearHashes, xxhash.Sum64String(candidate.Name))
		default:
			s.candidates[farTier] = append(s.candidates[farTier], candidate)
		}
	}
	s.excludedUntil = excludedUntil
}

func (s *sourceSet) getOccupiedSlots() slotMask {
	return s.tierSlots[nearTier] | s.tierSlots[farTier] | s.tierSlots[voterTier]
}

func (s *sourceSet) hasSpareCandidate(checked tier) bool {
	return s.tierSlots[checked].count() < len(s.candidates[checked])
}

// fillTier adds candidates in rotation until the tier has count sources.
func (s *sourceSet) fillTier(now time.Duration, filled tier, count int) {
	candidates := s.candidates[filled]
	for tried := 0; tried < len(candidates) && s.tierSlots[filled].count() < count; tried++ {
		s.addSource(now, filled, candidates[s.cursors[filled]])
		s.cursors[filled] = (s.cursors[filled] + 1) % len(candidates)
	}
}

// replaceUnreachableSource gives the slot of a removed source to an alive candidate
// of its tier, if there is one. Rotation alone takes a PollTimeout for each absent peer.
func (s *sourceSet) replaceUnreachableSource(now time.Duration, removed *source) {
	delete(s.isAlive, removed.info.Name)
	occupied := s.getOccupiedSlots()
	for _, candidate := range s.candidates[removed.tier] {
		if s.getOccupiedSlots() == occupied && s.isAlive[candidate.Name] {
			delete(s.isAlive, candidate.Name)
			s.addSource(now, removed.tier, candidate)
		}
	}
}

// addSource ignores a peer that is excluded or already a source. A slot must be free.
func (s *sourceSet) addSource(now time.Duration, sourceTier tier, info peer.Info) {
	if now < s.excludedUntil[info.Name] || s.findByName(info.Name) != nil {
		return
	}
	index := bits.TrailingZeros32(uint32(^s.getOccupiedSlots()))
	s.slots[index] = &source{info: info, tier: sourceTier, slot: 1 << index}
	s.tierSlots[sourceTier] |= 1 << index
}

// scan yields the sources in mask. The loop may remove the current one.
func (s *sourceSet) scan(mask slotMask) iter.Seq[*source] {
	return func(yield func(*source) bool) {
		for rest := mask & s.getOccupiedSlots(); rest != 0; rest &= rest - 1 {
			if !yield(s.slots[bits.TrailingZeros32(uint32(rest))]) {
				return
			}
		}
	}
}

func (s *sourceSet) selectSlots(predicate func(*source) bool) (mask slotMask) {
	for candidate := range s.scan(allSlots) {
		if predicate(candidate) {
			mask |= candidate.slot
		}
	}
	return mask
}

func (s *sourceSet) find(predicate func(*source) bool) *source {
	for candidate := range s.scan(allSlots) {
		if predicate(candidate) {
			return candidate
		}
	}
	return nil
}

func (s *sourceSet) findByName(name string) *source {
	return s.find(func(candidate *source) bool { return candidate.info.Name == name })
}
