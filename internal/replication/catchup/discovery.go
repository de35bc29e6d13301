package catchup

import (
	"slices"
	"time"
)

const (
	// nearSourceCount neighbors almost always hold some chunk that a receiver lacks.
	nearSourceCount = 12
	// maxNearSourceCount leaves room for the peers that busy sources name.
	maxNearSourceCount = 16
	farSourceCount     = 4
	// maxFarSourceCount throttled sources together still keep a small host busy.
	maxFarSourceCount = 12
	voterSourceCount  = 3

	// A source that is catching up gains items all the time. A current one is
	// polled only to notice its death or its next checkpoint, and so is any while
	// the known offers fill the window.
	receiverPollInterval = 250 * time.Millisecond
	currentPollInterval  = time.Second

	// Voters are asked once the replicas have failed to supply something for
	// voterDelayPerReplica each, so a small cluster hardly waits. maxVoterDelay
	// covers a handshake and a poll on the longest path, twice.
	voterDelayPerReplica = 25 * time.Millisecond
	maxVoterDelay        = 1500 * time.Millisecond

	// busyRetryDelay is about the time in which a source finishes a few transfers.
	busyRetryDelay = 100 * time.Millisecond
	// A source is excluded briefly if it is of no use or unreachable, as it may be
	// the only one, and for longer if it sent data that failed verification.
	shortExclusion   = 500 * time.Millisecond
	invalidExclusion = time.Minute
)

// maintainSources keeps a sample of peers in each tier and polls them.
func (c *Core) maintainSources(now time.Duration) {
	c.sources.fillTier(now, nearTier, nearSourceCount)
	c.sources.fillTier(now, farTier, farSourceCount)
	replicaCount := len(c.sources.candidates[nearTier]) + len(c.sources.candidates[farTier])
	if c.canReplicasSupplyAll() {
		c.attempt.lacksReplicaSince = now
		for voter := range c.sources.scan(c.sources.tierSlots[voterTier]) {
			if voter.transferCount == 0 {
				c.removeSource(voter)
			}
		}
	} else if now-c.attempt.lacksReplicaSince >= min(maxVoterDelay, voterDelayPerReplica*time.Duration(replicaCount)) {
		c.sources.fillTier(now, voterTier, voterSourceCount)
	}

	if c.isDownloadComplete() {
		return // Polls would take CPU from replay, here and at the neighbors.
	}
	request := Request{Kind: Poll}
	if len(c.gaps) > 0 {
		request.Span.First = c.gaps[0].First
	}
	if c.installation != nil {
		request.Hash = c.installation.Target.ManifestHash
	}
	for polled := range c.sources.scan(allSlots) {
		if polled.poll.ID == 0 && (now >= polled.nextPollAt || polled.offerRequest.Hash != request.Hash) {
			polled.poll = c.startAction(Action{Request: request, Peer: polled.info})
		}
	}
}

// canReplicasSupplyAll reports whether every missing item is at a replica that is
// not slow, or at so many slow ones that this node's own link must be the cause.
func (c *Core) canReplicasSupplyAll() bool {
	const minSlowHolders = 3
	fast := c.sources.selectSlots(func(s *source) bool { return !s.isSlow })
	for missing := range c.scanItems() {
		replicas := missing.holders &^ c.sources.tierSlots[voterTier]
		if replicas&fast == 0 && replicas.count() < minSlowHolders {
			return false
		}
	}
	return c.installation != nil || !c.needsSnapshot()
}

func (c *Core) finishPoll(now time.Duration, polled *source, result Result) {
	polled.offer, polled.offerRequest, polled.poll = result.Offer, polled.poll.Request, Action{}
	for missing := range c.scanItems() {
		missing.holders &^= polled.slot
		if c.offersItem(polled, missing) {
			missing.holders |= polled.slot
		}
	}
	switch {
	case (c.isCurrent(polled) || len(c.transfers) >= c.getTransferLimit()) && c.holdsMissingItem(polled):
		polled.nextPollAt = now + currentPollInterval
	case polled.tier == farTier && c.isCurrent(polled) && c.lacksTarget(polled) && c.sources.hasSpareCandidate(farTier):
		c.excludeSource(polled, now+shortExclusion)
	case c.isCurrent(polled) || polled.tier == nearTier:
		polled.nextPollAt = now + receiverPollInterval
	default:
		c.excludeSource(polled, now+shortExclusion)
	}
}

// lacksTarget reports whether a source that holds no missing item was asked for the missing chunks.
func (c *Core) lacksTarget(s *source) bool {
	return len(c.chunks) > 0 && c.control.ID == 0 && s.offerRequest.Hash == c.installation.Target.ManifestHash &&
		s.offer.Checkpoint.Position.Compare(c.installation.Target.Position) <= 0
}

// applyOutcome reacts to what a response says about its source.
func (c *Core) applyOutcome(now time.Duration, from *source, result Result) {
	switch result.Outcome {
	case Succeeded:
		if from.isSlow && from.transferCount == 0 && c.sources.hasSpareCandidate(from.tier) {
			c.removeSource(from)
		}
	case Busy:
		if now >= from.busyUntil {
			delay := busyRetryDelay/2 + time.Duration(c.random.Int64N(int64(busyRetryDelay)))
			from.busyUntil, from.busyTime = now+delay, from.busyTime+delay
			from.isSlow = from.isSlow || from.busyTime > slowTransferTime
			if from.tier == farTier && c.areImportsCheap() {
				c.sources.fillTier(now, farTier, min(c.sources.tierSlots[farTier].count()+1, maxFarSourceCount))
			}
		}
		for _, candidate := range c.sources.candidates[nearTier] {
			if c.sources.tierSlots[nearTier].count() < maxNearSourceCount &&
				slices.Contains(result.Redirects, candidate.Name) {
				c.sources.addSource(now, nearTier, candidate)
			}
		}
	case Unavailable:
		c.excludeSource(from, now+shortExclusion)
	case Unreachable:
		c.excludeSource(from, now+shortExclusion)
		c.sources.replaceUnreachableSource(now, from)
	case Invalid:
		c.excludeSource(from, now+invalidExclusion)
	}
}

// replaceIdleSources makes room for one new candidate in each full tier.
func (c *Core) replaceIdleSources() {
	for replacedTier, mask := range c.sources.tierSlots {
		var replaceable []*source
		for candidate := range c.sources.scan(mask) {
			if candidate.poll.ID == 0 && candidate.info.Name != c.control.Peer.Name && !c.holdsMissingItem(candidate) {
				replaceable = append(replaceable, candidate)
			}
		}
		if len(replaceable) > 0 && c.sources.hasSpareCandidate(tier(replacedTier)) {
			c.removeSource(replaceable[c.random.IntN(len(replaceable))])
		}
	}
}

func (c *Core) excludeSource(excluded *source, until time.Duration) {
	c.sources.excludedUntil[excluded.info.Name] = until
	c.removeSource(excluded)
}

// removeSource frees the source's slot and cancels its requests. It is idempotent
// until the slot is reused.
func (c *Core) removeSource(removed *source) {
	c.cancelTransfers(func(t transfer) bool { return t.source == removed })
	if removed.poll.ID != 0 {
		c.cancelAction(removed.poll.ID)
	}
	if c.control.Kind == FetchCheckpoint && c.control.Peer.Name == removed.info.Name {
		// Its Result is still awaited, because it may have changed the installation.
		c.cancelAction(c.control.ID)
	}
	for missing := range c.scanItems() {
		missing.holders &^= removed.slot
	}
	c.sources.tierSlots[removed.tier] &^= removed.slot
}
