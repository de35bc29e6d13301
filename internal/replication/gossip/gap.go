package gossip

import (
	"cmp"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
)

const (
	// maxRepairSpan is how many sequences beyond the head are repaired at once.
	maxRepairSpan = 512
	// gapExpiry drops a gap that receives no shard, such as one of a false claim.
	gapExpiry = 5 * time.Second
	// One peer may have peerAssemblyPercent of the unverified bytes, so it cannot exhaust them.
	peerAssemblyPercent = 38
	// assemblyOverhead is charged for each assembly, to bound their number.
	assemblyOverhead = 8 << 10
)

// gap is a block that probably exists and is not held.
type gap struct {
	// Invariant: at most one assembly for each creator.
	assemblies []*assembly
	// rejected is a complete assembly that failed verification without showing which sender
	// is wrong. Once it is set, shards of different senders are not mixed.
	rejected *assembly
	// relayed has the shards that were forwarded to the children.
	relayed shardSet

	openedAt time.Duration
	// progressAt is the time of the latest needed shard, or else of the creation. pushedAt
	// counts pushed shards only. halfAt is when half of the block had arrived, or never.
	progressAt, pushedAt, halfAt time.Duration
	// retryAt is the earliest time of the next pull.
	retryAt      time.Duration
	attemptCount int
	// requestedBytes estimates the size of the response to the latest pull, unless that is paced.
	requestedBytes int
	lastHolder     *neighbor
	// nextOffset selects repair shards that no earlier pull requested.
	nextOffset uint8
}

// gapTable holds the missing blocks and their shards.
type gapTable struct {
	*environment
	byID          map[blockID]*gap
	assemblyBytes int
	// recentBlockSize follows the sizes that the first shards of the last few blocks have stated.
	recentBlockSize int
	// repairAt is no later than the time at which any gap needs a pull.
	repairAt time.Duration
	// openedCount gaps were opened in this maintenance interval. openRate is their number per second, over about 0.8 s.
	openedCount int
	openRate    float64
}

// openGap returns the gap of a missing block. Unless it was pulled before, it is
// pulled no later than after delay.
func (t *gapTable) openGap(id blockID, delay time.Duration) *gap {
	g := t.byID[id]
	if g == nil {
		g = &gap{openedAt: t.now, halfAt: never, progressAt: t.now, pushedAt: minTime, retryAt: never}
		t.byID[id] = g
		t.openedCount++
	}
	if g.attemptCount == 0 {
		g.retryAt = min(g.retryAt, t.now+delay)
		t.repairAt = min(t.repairAt, t.now+delay)
	}
	return g
}

// updateOpenRate runs once in each maintenance interval. Every block opens one gap.
func (t *gapTable) updateOpenRate() {
	t.openRate += (float64(t.openedCount)/maintenanceInterval.Seconds() - t.openRate) / 16
	t.openedCount = 0
}

// measurePulledGaps counts the gaps that have been pulled, and the bytes that they still lack.
func (t *gapTable) measurePulledGaps() (count, size int) {
	for _, g := range t.byID {
		if g.attemptCount == 0 {
			continue
		}
		count++
		if a := findFullestAssembly(g.assemblies); a != nil {
			size += a.blockSize - len(a.contributions)*locateSegment(a.blockSize, 0).getShardSize()
		} else {
			size += t.recentBlockSize
		}
	}
	return count, size
}

// findFullestAssembly returns nil if assemblies is empty.
func findFullestAssembly(assemblies []*assembly) *assembly {
	if len(assemblies) == 0 {
		return nil
	}
	return slices.MaxFunc(assemblies, func(a, b *assembly) int {
		return cmp.Compare(len(a.contributions), len(b.contributions))
	})
}

// isNextBlockExpired reports whether the neighbors that have reached position have all dropped the next
// block. Pulling their oldest blocks would then make the node jump there, instead of to the live log.
func (t *gapTable) isNextBlockExpired(position block.Position) (isExpired bool) {
	next := t.window.getNextID()
	if position.Sequence <= next.sequence {
		return false
	}
	for _, n := range t.neighbors.all {
		if n.summary.head.Compare(position) >= 0 {
			if isExpired = !n.holdsBlock(next); !isExpired {
				break
			}
		}
	}
	return isExpired
}

// openGapsThrough opens a gap for each missing block up to position.
func (t *gapTable) openGapsThrough(position block.Position, delay time.Duration) {
	head := t.window.head
	if position.History != head.History || t.isPaused || t.isNextBlockExpired(position) {
		return
	}
	for sequence := head.Sequence + 1; sequence <= min(position.Sequence, head.Sequence+maxRepairSpan); sequence++ {
		if id := (blockID{head.History, sequence}); t.window.isMissing(id) {
			t.openGap(id, delay)
		}
	}
}

// findAssembly returns the gap and the assembly that a shard belongs to, which it
// creates if necessary. The assembly is nil if that would exceed a limit.
func (t *gapTable) findAssembly(from *neighbor, s *shard) (*gap, *assembly) {
	if g := t.byID[s.id]; g != nil {
		for _, a := range g.assemblies {
			if a.blockSize == s.blockSize && (!a.isExclusive || a.creator == from) {
				return g, a
			}
			if a.creator == from {
				return g, nil
			}
		}
	}
	charge := s.blockSize + assemblyOverhead
	// The block after the head is exempt, or later blocks could exclude it.
	maxSize := computeBufferSize(t.config.MemoryLimit)
	isOverLimit := from.assemblyBytes+charge > maxSize/100*peerAssemblyPercent || t.assemblyBytes+charge > maxSize
	if isOverLimit && s.id != t.window.getNextID() {
		return nil, nil
	}
	from.assemblyBytes += charge
	t.assemblyBytes += charge
	t.recentBlockSize += (s.blockSize - t.recentBlockSize) / 2
	g := t.openGap(s.id, t.inbound.getEarlyRepairDelay())
	created := newAssembly(s.blockSize, from, g.rejected != nil)
	g.assemblies = append(g.assemblies, created)
	return g, created
}

func (t *gapTable) releaseAssembly(a *assembly) {
	a.creator.assemblyBytes -= a.blockSize + assemblyOverhead
	t.assemblyBytes -= a.blockSize + assemblyOverhead
}

// listAssemblies includes the rejected assembly.
func (g *gap) listAssemblies() []*assembly {
	if g.rejected == nil {
		return g.assemblies
	}
	return append(slices.Clip(g.assemblies), g.rejected)
}

func (t *gapTable) closeGap(id blockID) {
	if g := t.byID[id]; g != nil {
		for _, a := range g.listAssemblies() {
			t.releaseAssembly(a)
		}
		delete(t.byID, id)
	}
	if len(t.byID) == 0 {
		t.repairAt = never
	}
}

func (t *gapTable) expireGaps() {
	for id, g := range t.byID {
		if t.now-g.progressAt > gapExpiry || !t.window.isMissing(id) {
			t.closeGap(id)
		}
	}
}
