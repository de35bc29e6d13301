package receiver

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/replication/catchup/protocol"
)

const (
	// maxTransferCount bounds the goroutines and calls when the items are small.
	maxTransferCount = 64
	// typicalResponseSize weighs a source's rate against what is pending from it.
	typicalResponseSize = 1 << 20
	// A source is replaced if another one has been measured to be slowSourceFactor times as fast.
	slowSourceFactor = 8
)

// transfer is a FetchChunk or FetchLog in flight.
type transfer struct {
	id            uint64
	key           itemKey
	item          *item
	source        *source
	expectedBytes float64
}

// scheduleTransfers fills the windows, each time from the source that is expected to answer first.
// A source without spare capacity is used only if no other of its tier holds anything that is missing.
func (c *Core) scheduleTransfers(now time.Duration) {
	windows := &c.attempt.windows
	// A download that has slowed down needs the larger windows most, and has no gossip to leave room for.
	windows.isLinkWide = c.isLinkWide() || c.IsGossipPaused() && c.attempt.pause.isLinkWide
	c.removeSlowSources(now, &windows.near)
	c.removeSlowSources(now, &windows.remote)
	// What only the voters have comes first, because other replicas may be waiting for this one to import it.
	c.fillWindow(now, voterTier, allSlots, c.buildVoterFilter(now))
	site := c.selectSiteSuppliers()
	isOutsideSite := func(missing *item) bool { return missing.holders&site == 0 }
	c.fillWindow(now, nearTier, site, acceptAnyItem)
	c.fillWindow(now, nearTier, ^site, isOutsideSite)
	c.fillWindow(now, farTier, allSlots, isOutsideSite)
}

// selectSiteSuppliers returns the sources in this node's site that can fill a good part of its link. What they
// hold is fetched from no other source, so it crosses the site's uplink once. A busier one is an ordinary neighbor.
func (c *Core) selectSiteSuppliers() slotMask {
	const minLinkShare = 0.25
	return c.sources.selectSlots(func(s *source) bool {
		return c.sources.isInSite(s) && s.hasSpareCapacity() &&
			float64(s.offer.BytesPerSecond) >= minLinkShare*c.linkBytesPerSecond
	})
}

// fillWindow requests accepted items from the sources of a tier that are in mask.
func (c *Core) fillWindow(now time.Duration, filled tier, mask slotMask, isAccepted func(*item) bool) {
	mask &= c.sources.tierSlots[filled]
	for len(c.transfers) < maxTransferCount && c.attempt.windows.hasRoom(filled) {
		ready := c.sources.selectSlots(func(s *source) bool { return s.slot&mask != 0 && s.admitsTransfer(now) })
		if ready != 0 {
			holders := c.missing.selectHolders(mask, isAccepted)
			ready &= cmp.Or(holders&c.sources.selectSlots((*source).hasSpareCapacity), holders)
		}
		if ready == 0 {
			return
		}
		from := c.sources.findBest(ready, func(s *source) float64 {
			return s.getRate() / (s.flow.pendingBytes + typicalResponseSize)
		})
		c.startTransfer(c.chooseItem(from, isAccepted), from)
		from.nextRequestAt = from.spacedUntil
	}
}

func (c *Core) advanceMeters(now time.Duration) {
	c.attempt.windows.advanceClock(now)
	for measured := range c.sources.scan(allSlots) {
		measured.flow.advanceClock(now)
	}
}

// removeSlowSources frees the part of a window that slow or stalled sources occupy.
// A source is compared with those that delivered while it did not, because this node's
// own link may be slow, or may have become so.
func (c *Core) removeSlowSources(now time.Duration, checked *window) {
	members := c.sources.selectSlots(func(s *source) bool { return c.attempt.windows.selectWindow(s.tier) == checked })
	for member := range c.sources.scan(members) {
		waited := now - member.flow.waitingSince
		isMuchFaster := func(other *source) bool {
			maxRate := member.flow.pendingBytes / waited.Seconds()
			return other.slot&members != 0 && other.deliveredAt > member.flow.waitingSince &&
				other.flow.recentBytes > slowSourceFactor*maxRate*other.flow.recentSeconds
		}
		if waited > protocol.MaxBacklog && c.sources.find(isMuchFaster) != nil {
			c.excludeSource(now, member, rateHorizon)
		}
	}
	if now-checked.flow.waitingSince < checked.stallTimeout {
		return
	}
	checked.flow.waitingSince, checked.stallTimeout = now, 2*checked.stallTimeout
	for _, newest := range slices.Backward(c.transfers) {
		if newest.source.slot&members != 0 {
			c.excludeSource(now, newest.source, rateHorizon)
			return
		}
	}
}

// chooseItem returns the item to fetch from a source that holds an accepted, unrequested one.
// What no neighbor can supply comes first, so that an import is seldom a duplicate.
// Then urgency decides, this node's turn within its site, and rarity in the region. A neighbor is asked for the log
// in order, so that replay overlaps the download.
func (c *Core) chooseItem(from *source, isAccepted func(*item) bool) (best *item) {
	neighbors := c.sources.tierSlots[nearTier] &
		c.sources.selectSlots(func(s *source) bool { return s.offer.BytesPerSecond > 0 })
	bestCost, pieceOffset := math.MaxInt, 0.0
	if from.tier != nearTier {
		pieceOffset = c.sources.regionOffset
	}
	for missing := range c.missing.scan(pieceOffset) {
		if missing.isRequested || missing.holders&from.slot == 0 {
			continue
		}
		neighborCount := (missing.holders & neighbors).count()
		cost := min(neighborCount, 1)<<24 | int(missing.key.kind)<<16 | neighborCount
		if missing.key.kind == chunkItem && !c.sources.isImportedHere(missing.chunk) {
			cost |= 1 << 8
		}
		if cost < bestCost && isAccepted(missing) {
			best, bestCost = missing, cost
		}
	}
	return best
}

func (c *Core) startTransfer(missing *item, from *source) {
	request := protocol.Request{Kind: protocol.FetchChunk, History: c.local.History, Hash: missing.chunk.Hash}
	expectedBytes := c.attempt.meter.chunks.estimateBytes(missing.chunk.Size, 1)
	if missing.key.kind == pieceItem {
		request.Kind, request.Span = protocol.FetchLog, missing.span
		expectedBytes = min(c.attempt.meter.log.estimateBytes(missing.span.CountBlocks(), assumedBlockSize),
			protocol.LogResponseSize)
	}
	action := c.outbox.startAction(Action{Peer: from.info, Request: request, IsRepair: missing.key.kind == repairItem})
	missing.isRequested = true
	from.flow.addTransfer(expectedBytes)
	c.attempt.windows.selectWindow(from.tier).flow.addTransfer(expectedBytes)
	c.transfers = append(c.transfers, transfer{action.ID, missing.key, missing, from, expectedBytes})
}

// releaseTransfer undoes the bookkeeping of startTransfer.
func (c *Core) releaseTransfer(released transfer) {
	released.item.isRequested = false
	released.source.flow.removeTransfer(released.expectedBytes)
	c.attempt.windows.selectWindow(released.source.tier).flow.removeTransfer(released.expectedBytes)
}

func (c *Core) finishTransfer(now time.Duration, index int, result Result) {
	finished := c.transfers[index]
	c.advanceMeters(now)
	c.transfers = slices.Delete(c.transfers, index, index+1)
	c.releaseTransfer(finished)
	if result.Outcome != Succeeded {
		return
	}
	finished.source.deliveredAt = now
	finished.source.flow.recordDelivery(now, result.Bytes)
	c.attempt.windows.selectWindow(finished.source.tier).flow.recordDelivery(now, result.Bytes)
	if finished.key.kind == pieceItem {
		c.attempt.meter.log.add(result.Bytes, result.BlockCount)
		return
	}
	c.attempt.meter.chunks.add(result.Bytes, finished.item.chunk.Size)
	if index := slices.Index(c.missing.chunks, finished.item); index >= 0 {
		c.missing.chunks = slices.Delete(c.missing.chunks, index, index+1)
		c.missing.chunkBytes -= finished.item.chunk.Size
	}
}

func (c *Core) cancelTransfers(predicate func(transfer) bool) {
	c.transfers = slices.DeleteFunc(c.transfers, func(running transfer) bool {
		if !predicate(running) {
			return false
		}
		c.releaseTransfer(running)
		c.outbox.cancelAction(running.id)
		return true
	})
}
