package gossip

import (
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
)

const (
	// unavailableTimeout is how long no neighbor may hold the next block before a
	// jump: long enough to hear from several more peers. A node that has just
	// started expects to be behind, and waits only for its first replies.
	unavailableTimeout        = 600 * time.Millisecond
	initialUnavailableTimeout = 100 * time.Millisecond
	// stallTimeout forces a jump although a neighbor claims the next block.
	stallTimeout = 2 * time.Second
)

type jumpState struct {
	// progressAt is when the head last moved or had no known successor.
	// availableAt is also renewed while a neighbor holds the next block.
	progressAt, availableAt time.Duration
	hasProgressed           bool
	// target is a peer's head, which is pulled to have a verified block to jump to.
	target     blockID
	retargetAt time.Duration
	isDiverged bool
}

func (j *jumpState) noteProgress(now time.Duration) {
	j.progressAt, j.availableAt, j.hasProgressed = now, now, true
}

// considerJump abandons the gap after the head if gossip cannot fill it. A claim
// alone never moves the head: a jump needs a block that a voter signed.
func (c *Core) considerJump() {
	head, next := c.window.head, c.getNextID()
	ahead := c.filterNeighbors(func(n *neighbor) bool { return c.isUsable(n) && n.summary.head.Compare(head) > 0 })
	hasLaterBlock := c.window.highest != head && !c.window.isDiverged()
	if len(ahead) == 0 && !hasLaterBlock {
		c.jump.progressAt, c.jump.availableAt = c.now, c.now
		return
	}
	holderCount := 0
	for _, n := range ahead {
		if n.holdsBlock(next) {
			holderCount++
		}
	}
	// If no neighbor is ahead, the block is still on its way to all of them.
	if holderCount > 0 || len(ahead) == 0 {
		c.jump.availableAt = c.now
	}
	timeout := unavailableTimeout
	if !c.jump.hasProgressed {
		timeout = initialUnavailableTimeout
	}
	// A claim of several holders gets longer: a largest block may be in transit.
	isStalled := c.now-c.jump.progressAt > stallTimeout*time.Duration(min(max(holderCount, 1), 3))
	canFillGap := c.now-c.jump.availableAt < timeout && !isStalled && !c.window.isFull()
	// A restore supersedes this history even while surviving voters extend it.
	if canFillGap &&
		!slices.ContainsFunc(ahead, func(n *neighbor) bool { return n.summary.head.History > head.History }) {
		return
	}
	if hasLaterBlock && !canFillGap {
		c.jumpTo(c.window.findNewestRun())
	} else if c.now >= c.jump.retargetAt {
		c.jump.target = getBlockID(ahead[c.config.Random.IntN(len(ahead))].summary.head)
		c.jump.retargetAt = c.now + unavailableTimeout
		c.openGap(c.jump.target, 0)
	}
}

// jumpTo makes first the next block after the head.
func (c *Core) jumpTo(first *block.Block) {
	c.counters.Jumps++
	c.config.Logger.Info("joining the live log", "history", first.History, "sequence", first.Sequence,
		"previous_history", c.window.head.History, "previous_sequence", c.window.head.Sequence)
	c.restartWindow(first.Previous())
}

func (c *Core) restartWindow(head block.Position) {
	c.window.restartAt(head)
	c.jump.noteProgress(c.now)
	c.advanceHead()
	c.expireGaps()
}
