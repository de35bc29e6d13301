package receiver

import (
	"cmp"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/replication/catchup/protocol"
)

const (
	// pollInterval notices a source's death, spare capacity and next checkpoint. One that
	// serves while it catches up gains items all the time, and is polled more often, unless
	// it offers ampleOfferSize of the missing chunks already. That outlasts a pollInterval.
	pollInterval         = time.Second
	receiverPollInterval = 250 * time.Millisecond
	ampleOfferSize       = 8 << 20

	// retryDelay is how long a source is left alone that was busy, of no use or
	// unreachable. It is short, because that source may be the only one. It is also
	// the interval at which idle sources are replaced.
	retryDelay = 500 * time.Millisecond
	// refusalSpacing follows the first request after a refusal. Further ones would most often be refused too.
	refusalSpacing = 400 * time.Millisecond
	// invalidExclusion applies to a source whose data failed verification.
	invalidExclusion = time.Minute
	// untrustedExclusion is short, because the source offers other blocks once it drops the signer too.
	untrustedExclusion = 2 * time.Second
)

// maintainSources keeps a sample of peers in each tier and polls them.
func (c *Core) maintainSources(now time.Duration) {
	if c.isDownloadComplete() && !c.local.AcceptsOutdatedSources {
		c.attempt.lacksReplicaSince = now
		return // Polls would take CPU from replay, here and at the neighbors.
	}
	c.replaceIdleSources(now)
	c.fillTier(now, nearTier)
	c.fillTier(now, farTier)
	c.maintainVoters(now)

	request := protocol.Request{
		Kind: protocol.Poll, History: c.local.History,
		MinBytesPerSecond: c.getMinRate(), MaxBytesPerSecond: c.attempt.guard.getRateLimit(),
	}
	if len(c.missing.gaps) > 0 {
		request.Span.First = c.missing.gaps[0].First
	}
	if c.installation != nil {
		request.Hash = c.installation.Target.ManifestHash
	}
	if c.attempt.usesOutdatedSources {
		request.OmitTarget() // A source's download may never finish either.
	} else if c.local.AcceptsOutdatedSources {
		request.MarkSearch()
	}
	for polled := range c.sources.scan(allSlots) {
		isOutdated := polled.offerRequest.Hash != request.Hash ||
			polled.hasOutdatedMinRate(&request) && !c.isLinkWide()
		if polled.poll.ID == 0 && (now >= polled.nextPollAt || isOutdated) {
			polled.poll = c.outbox.startAction(Action{Peer: polled.info, Request: request})
			polled.pollRangeStart = c.local.Log.GetLast().First
		}
	}
}

// fillTier adds sources. After a vouch one peer among all may hold the newest state, so those that
// have not been polled come first, and then those that are ahead.
func (c *Core) fillTier(now time.Duration, filled tier) {
	if c.local.AcceptsOutdatedSources {
		c.sources.addMatchingSources(now, filled, func(name string) bool { return !c.isPolled[name] })
		c.sources.addMatchingSources(now, filled, func(name string) bool { return c.isAhead(c.newerHeads[name]) })
	}
	if filled == nearTier && len(c.sources.siteNames) > 0 {
		c.sources.addMatchingSources(now, filled, func(name string) bool {
			return slices.Contains(c.sources.siteNames, name)
		})
	}
	c.sources.fillTier(now, filled)
}

// replaceIdleSources makes room for one new candidate in each tier whose window is not
// full, by removing the source that has delivered nothing for the longest time.
func (c *Core) replaceIdleSources(now time.Duration) {
	if now-c.attempt.rotatedAt < retryDelay {
		return
	}
	c.attempt.rotatedAt = now
	idle := c.sources.selectSlots(func(s *source) bool {
		isIdle := s.poll.ID == 0 && s.nextPollAt > 0 && s.flow.pendingCount == 0
		return isIdle && s.info.Name != c.control.Peer.Name && !c.sources.isInSite(s)
	})
	for replacedTier := range tierCount {
		oldest := c.sources.findBest(idle&c.sources.tierSlots[replacedTier], func(s *source) float64 {
			return -float64(s.deliveredAt)
		})
		if oldest != nil && c.attempt.windows.hasRoom(replacedTier) && c.sources.hasSpareCandidate(replacedTier) {
			c.removeSource(oldest)
		}
	}
}

func (c *Core) finishPoll(now time.Duration, polled *source, result Result) {
	polled.offer, polled.offerRequest, polled.poll = result.Offer, polled.poll.Request, Action{}
	polled.offerRangeStart = polled.pollRangeStart
	isHolder, offeredBytes := false, uint64(0)
	for missing := range c.missing.scan(0) {
		missing.holders &^= polled.slot
		if c.offersItem(polled, missing) {
			missing.holders, isHolder = missing.holders|polled.slot, true
			offeredBytes += missing.chunk.Size
		}
	}
	if polled.offer.Head.Compare(c.local.Head) > 0 {
		c.newerHeads[polled.info.Name] = polled.offer.Head
	} else {
		delete(c.newerHeads, polled.info.Name) // A failed poll has no offer.
	}
	if c.local.AcceptsOutdatedSources {
		c.isPolled[polled.info.Name] = !c.updateFollowerReport(now, polled)
	}
	polled.nextPollAt = now + pollInterval
	// A distant receiver saves no link, so it stays only while it can supply something. After a vouch,
	// a neighbor with nothing to offer only delays the search.
	delaysSearch := c.local.AcceptsOutdatedSources && !isHolder && !c.isAhead(polled.offer.Head)
	isSupplier := isHolder && polled.hasSpareCapacity()
	isReplaceable := polled.tier != nearTier && !isSupplier || delaysSearch
	switch {
	case c.isCurrent(polled) && (!delaysSearch || !c.hasUnpolledCandidates(polled.tier)):
		c.attempt.guard.recordSourceHead(now, polled.offer.Head.Sequence, &c.local)
	case isReplaceable && polled.flow.pendingCount == 0 && c.sources.hasSpareCandidate(polled.tier):
		c.excludeSource(now, polled, retryDelay)
	case polled.offer.BytesPerSecond == 0:
		polled.nextPollAt = now + rateHorizon // Both hosts need their CPU.
	case offeredBytes < ampleOfferSize:
		polled.nextPollAt = now + receiverPollInterval
	}
}

// isCurrent reports whether the source's state is worth a download.
func (c *Core) isCurrent(s *source) bool {
	return c.reachesSpool(s) || c.attempt != nil && c.attempt.usesOutdatedSources && c.isAhead(s.offer.Head) &&
		s.offer.Head.Compare(s.offer.Checkpoint.Position) >= 0
}

// isAhead reports whether head is in the local history, and beyond this node's.
func (c *Core) isAhead(head block.Position) bool {
	return head.History == c.local.History && head.Compare(c.local.Head) > 0
}

// FindNewerPeer returns the candidate with the newest writes that this catch-up has yet to reach, or "". It does not
// matter whether that peer can supply the state, only that it has answered its last poll.
func (c *Core) FindNewerPeer() (name string, head block.Position) {
	if c.attempt == nil {
		return "", head
	}
	for _, candidates := range c.sources.candidates {
		for _, candidate := range candidates {
			if reported := c.newerHeads[candidate.Name]; reported.Compare(c.local.Head) > 0 &&
				reported.Index > c.local.Head.Index &&
				cmp.Or(reported.Compare(head), cmp.Compare(name, candidate.Name)) > 0 {
				name, head = candidate.Name, reported
			}
		}
	}
	return name, head
}

// RestartSearch makes every candidate count as unpolled.
func (c *Core) RestartSearch() { clear(c.isPolled) }

// HasUnpolledPeers reports whether the search that LocalState.AcceptsOutdatedSources starts has yet to begin, or to
// get the final answer of a candidate.
func (c *Core) HasUnpolledPeers() bool {
	return !c.local.AcceptsOutdatedSources ||
		slices.ContainsFunc([]tier{nearTier, farTier, voterTier}, c.hasUnpolledCandidates)
}

func (c *Core) hasUnpolledCandidates(checked tier) bool {
	return c.local.AcceptsOutdatedSources && slices.ContainsFunc(c.sources.candidates[checked],
		func(candidate peer.Info) bool { return !c.isPolled[candidate.Name] })
}

// reachesSpool reports whether the source's applied log reaches the newest range
// held here. Only then can its checkpoint be rolled forward to the live log.
// During a prefetch, skipped blocks move that range faster than polls repeat, so the time of the poll counts.
func (c *Core) reachesSpool(s *source) bool {
	return s.offer.Head.History == c.local.History &&
		s.offer.Head.Sequence+1 >= min(c.local.Log.GetLast().First, s.offerRangeStart)
}

// applyOutcome reacts to what a response says about its source.
func (c *Core) applyOutcome(now time.Duration, from *source, outcome Outcome) {
	switch outcome {
	case Busy:
		from.busyUntil = now + retryDelay/2 + time.Duration(c.random.Int64N(int64(retryDelay)))
		from.spacedUntil = from.busyUntil + refusalSpacing
	case Unavailable:
		c.excludeSource(now, from, retryDelay)
	case Unreachable:
		c.excludeSource(now, from, retryDelay)
		c.sources.replaceUnreachableSource(now, from)
	case Invalid:
		c.excludeSource(now, from, invalidExclusion)
	case Untrusted:
		c.attempt.untrustedLog.recordRefusal(now, c.local.Head)
		c.excludeSource(now, from, untrustedExclusion)
	}
}

func (c *Core) excludeSource(now time.Duration, excluded *source, duration time.Duration) {
	c.sources.excludePeer(now, excluded.info.Name, duration)
	c.removeSource(excluded)
}

// removeSource frees the source's slot and cancels its requests. It is idempotent
// until the slot is reused.
func (c *Core) removeSource(removed *source) {
	c.cancelTransfers(func(running transfer) bool { return running.source == removed })
	if removed.poll.ID != 0 {
		c.outbox.cancelAction(removed.poll.ID)
		removed.poll = Action{}
	}
	if c.control.ID != 0 && c.control.Kind == SendRequest && c.control.Peer.Name == removed.info.Name {
		// Its Result is still awaited, because it may have changed the installation.
		c.outbox.cancelAction(c.control.ID)
	}
	for missing := range c.missing.scan(0) {
		missing.holders &^= removed.slot
	}
	c.sources.tierSlots[removed.tier] &^= removed.slot
}
