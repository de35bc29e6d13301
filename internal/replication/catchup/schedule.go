package catchup

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// windowSize is the bytes to keep requested. A distant transfer takes about
	// three round trips under loss, and this fills 200 Mbit/s for that long.
	windowSize                                   = 16 << 20
	minTransfers, initialTransfers, maxTransfers = 6, 24, 36
	// windowShareCount sources can fill the window.
	windowShareCount = 3
	// pipelineDepth transfers keep a path busy, which its congestion control needs
	// to reach the link rate.
	pipelineDepth = 4
	// slowTransferTime is several times what a transfer takes on a shared
	// 200 Mbit/s link. A slower source is used only when no other one can be.
	slowTransferTime = 2 * time.Second
	// maxSlowTransferTime lets a receiver replace its sources if all are slow.
	maxSlowTransferTime = 8 * time.Second

	// initialImporterCount copies of each item enter a region that has none.
	initialImporterCount = 3
	// starvationTimeout is how long a receiver with nothing to fetch waits for its
	// neighbors, about two polls, before it doubles the importer count.
	starvationTimeout = 600 * time.Millisecond
	// maxShortGapPieces is two minutes of a large fleet's log, counting the live
	// blocks in the spool. So little is fetched without waiting for neighbors.
	maxShortGapPieces = 48
	// maxSmallRegionSize replicas import only a few copies even if they share nothing.
	maxSmallRegionSize = 8
)

// transfer is a FetchChunk or FetchLog in flight.
type transfer struct {
	id        uint64
	key       itemKey
	source    *source
	startedAt time.Duration
}

func (c *Core) scheduleTransfers(now time.Duration) {
	for _, running := range c.transfers {
		running.source.isSlow = running.source.isSlow || now-running.startedAt > c.getSlowTransferTime()
	}
	c.cancelSlowTransfers()
	fast := c.sources.selectSlots(func(s *source) bool { return !s.isSlow })
	// The first pass disregards slow sources, so it also requests again the items
	// that are in flight from them.
	for _, considered := range [...]slotMask{fast, c.sources.getOccupiedSlots()} {
		for len(c.transfers) < c.getTransferLimit() {
			chosen, holders := c.chooseItem(now, considered)
			if chosen == nil {
				break
			}
			c.startTransfer(now, chosen, holders)
		}
		if fast == c.sources.getOccupiedSlots() {
			break
		}
	}
	c.handleStarvation(now, fast)
}

// getTransferLimit returns how many responses of the recent size fit in the window.
func (c *Core) getTransferLimit() int {
	return min(max(int(windowSize/c.attempt.responseSize), minTransfers), maxTransfers)
}

// getSlowTransferTime returns the duration beyond which a transfer marks its source
// as slow. On a receiver that its own CPU, disk or link limits, a transfer from any
// source takes windowSize over the total rate (Little's law).
func (c *Core) getSlowTransferTime() time.Duration {
	rate := c.attempt.meter.bytesPerSecond
	if rate < 1 {
		return slowTransferTime
	}
	return min(max(time.Duration(2*windowSize/rate*float64(time.Second)), slowTransferTime), maxSlowTransferTime)
}

// limitTransfers keeps a slow, busy or unmeasured source from filling the window. An
// unmeasured one would pace all of its first requests at its throttle's least rate.
func (s *source) limitTransfers(now time.Duration, limit int) int {
	switch {
	case s.isSlow || s.receivedBytes == 0:
		return 1
	case s.wasRecentlyBusy(now):
		return min(limit, pipelineDepth)
	default:
		return limit
	}
}

// cancelSlowTransfers leaves each slow source its oldest transfer, once another
// source has shown that this node's own link is not the cause.
func (c *Core) cancelSlowTransfers() {
	if c.sources.find(func(s *source) bool { return !s.isSlow && s.receivedBytes > 0 }) == nil {
		return
	}
	var seen slotMask
	c.cancelTransfers(func(running transfer) bool {
		isCancelled := running.source.isSlow && seen&running.source.slot != 0
		seen |= running.source.slot
		return isCancelled
	})
}

// chooseItem returns the next item to fetch from the considered sources, and
// those of them that may be asked for it now. Log comes before chunks, since
// sources trim it. Then the item that is rarest in the region comes first.
// Without a snapshot, preferred sources are asked in log order, so that replay overlaps the download.
func (c *Core) chooseItem(now time.Duration, considered slotMask) (best *item, bestHolders slotMask) {
	sourceLimit := c.getTransferLimit() / windowShareCount
	ready := considered & c.sources.selectSlots(func(s *source) bool {
		return now >= s.busyUntil && s.transferCount < s.limitTransfers(now, sourceLimit)
	})
	const chunkCost, duplicateCost = 1 << 8, 1 << 9
	bestCost, preferred := math.MaxInt, considered&c.selectPreferredSources(now)
	for missing := range c.scanItems() {
		if missing.holders&ready == 0 {
			continue
		}
		holders := c.keepBestTier(missing.holders & considered)
		cost := (holders & c.sources.tierSlots[nearTier]).count()
		if missing.holders&preferred != 0 {
			holders = c.keepBestTier(missing.holders & preferred)
			if c.installation == nil {
				cost = 0
			}
		}
		isImport := cost == 0
		if missing.key.kind == FetchChunk && !c.installation.Chunks[missing.key.number].IsPrerequisite {
			cost += chunkCost
		}
		if cost >= bestCost || holders&ready == 0 || isImport && !c.mayImport(missing) {
			continue
		}
		requested := c.findRequestedSlots(missing.key)
		if requested != 0 {
			cost += duplicateCost
		}
		if cost < bestCost && requested&considered == 0 {
			best, bestHolders, bestCost = missing, holders&ready, cost
		}
	}
	return best, bestHolders
}

// selectPreferredSources returns the current replicas that are not busy, if imports
// are cheap. Other receivers need their CPU, and sending costs as much as receiving.
func (c *Core) selectPreferredSources(now time.Duration) slotMask {
	if !c.areImportsCheap() {
		return 0
	}
	return c.sources.selectSlots(func(s *source) bool {
		return s.tier != voterTier && c.isCurrent(s) && !s.wasRecentlyBusy(now)
	})
}

// areImportsCheap reports whether every node of the region may fetch everything from outside it.
func (c *Core) areImportsCheap() bool {
	isGapShort := c.installation == nil &&
		c.local.Log.getLast().Last-c.local.Head.Sequence <= maxShortGapPieces*pieceLength
	regionSize := len(c.sources.candidates[nearTier]) + 1
	return isGapShort || regionSize <= maxSmallRegionSize && regionSize <= len(c.sources.candidates[farTier])
}

func (c *Core) keepBestTier(holders slotMask) slotMask {
	for _, mask := range &c.sources.tierSlots {
		if holders&mask != 0 {
			return holders & mask
		}
	}
	return 0
}

// mayImport reports whether this node may fetch the item from a voter or another region.
func (c *Core) mayImport(missing *item) bool {
	return c.areImportsCheap() || c.getImportRank(missing) <= c.attempt.importerCount
}

func (c *Core) findRequestedSlots(key itemKey) (mask slotMask) {
	for _, running := range c.transfers {
		if running.key == key {
			mask |= running.source.slot
		}
	}
	return mask
}

// startTransfer requests the item from one of holders. It fills the pipelines of
// the most used ones first, because a new path starts at a low rate.
func (c *Core) startTransfer(now time.Duration, missing *item, holders slotMask) {
	var from *source
	for candidate := range c.sources.scan(holders) {
		if from == nil || cmp.Or(cmp.Compare(candidate.transferCount/pipelineDepth, from.transferCount/pipelineDepth),
			cmp.Compare(from.receivedBytes, candidate.receivedBytes),
			cmp.Compare(candidate.transferCount, from.transferCount)) < 0 {
			from = candidate
		}
	}
	action := Action{Request: Request{Kind: missing.key.kind, Span: missing.span}, Peer: from.info}
	if action.Kind == FetchChunk {
		chunk := c.installation.Chunks[missing.key.number]
		action.Hash, action.ChunkSize = chunk.Hash, chunk.Size
	}
	from.transferCount++
	c.transfers = append(c.transfers, transfer{
		id: c.startAction(action).ID, key: missing.key, source: from, startedAt: now,
	})
}

func (c *Core) finishTransfer(now time.Duration, index int, result Result) {
	finished := c.transfers[index]
	c.transfers = slices.Delete(c.transfers, index, index+1)
	finished.source.transferCount--
	if result.Outcome != Succeeded {
		return
	}
	c.attempt.responseSize += (float64(max(result.Bytes, 1)) - c.attempt.responseSize) / minTransfers
	finished.source.receivedBytes += result.Bytes
	finished.source.isSlow, finished.source.busyTime = now-finished.startedAt > c.getSlowTransferTime(), 0
	c.cancelTransfers(func(duplicate transfer) bool { return duplicate.key == finished.key })
	if finished.key.kind == FetchLog {
		c.attempt.meter.log.add(result.Bytes, result.BlockCount)
		return
	}
	c.attempt.meter.chunks.add(result.Bytes, c.installation.Chunks[finished.key.number].Size)
	c.chunks = slices.DeleteFunc(c.chunks, func(missing item) bool { return missing.key == finished.key })
}

func (c *Core) cancelTransfers(predicate func(transfer) bool) {
	c.transfers = slices.DeleteFunc(c.transfers, func(running transfer) bool {
		if !predicate(running) {
			return false
		}
		running.source.transferCount--
		c.cancelAction(running.id)
		return true
	})
}

func (c *Core) isDownloadComplete() bool {
	return len(c.pieces)+len(c.chunks) == 0 && (c.installation != nil || !c.needsSnapshot())
}

// handleStarvation widens the search while no fast source is sending anything:
// the designated importers may be dead, or the sample of sources unlucky.
func (c *Core) handleStarvation(now time.Duration, fast slotMask) {
	isReceiving := slices.ContainsFunc(c.transfers, func(t transfer) bool { return t.source.slot&fast != 0 })
	if c.isDownloadComplete() || isReceiving || len(c.transfers) >= c.getTransferLimit() || c.control.ID != 0 {
		c.attempt.starvedSince = now
	}
	if now-c.attempt.starvedSince < starvationTimeout {
		return
	}
	c.attempt.starvedSince = now
	c.replaceIdleSources()
	if c.sources.find(c.holdsMissingItem) != nil {
		c.attempt.importerCount = min(2*c.attempt.importerCount, math.MaxInt32)
	}
}
