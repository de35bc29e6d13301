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

// jumper decides when to abandon the gap after the head. A claim alone never moves the
// head: a jump needs a block that a voter signed.
type jumper struct {
	*environment
	gaps *gapTable
	// progressAt is when the head last moved or had no known successor.
	// availableAt is also renewed while a neighbor holds the next block.
	progressAt, availableAt time.Duration
	hasProgressed           bool
	// target is a peer's head, which is pulled to have a verified block to jump to.
	target     blockID
	retargetAt time.Duration
}

func (j *jumper) noteProgress() { j.progressAt, j.availableAt, j.hasProgressed = j.now, j.now, true }

// findJump returns the block to continue with if gossip cannot fill the gap, or nil.
func (j *jumper) findJump() *block.Block {
	head, next := j.window.head, j.window.getNextID()
	ahead := j.neighbors.filter(func(n *neighbor) bool { return j.isUsable(n) && n.summary.head.Compare(head) > 0 })
	hasLaterBlock := j.window.highest != head && !j.window.isDiverged()
	if len(ahead) == 0 && !hasLaterBlock {
		j.progressAt, j.availableAt = j.now, j.now
		return nil
	}
	holderCount := 0
	for _, n := range ahead {
		// An older summary may name blocks that have since expired.
		if n.holdsBlock(next) && j.now-n.summaryAt < stallTimeout+j.inbound.queueingDelay {
			holderCount++
		}
	}
	// If no neighbor is ahead, the block is still on its way to all of them.
	if holderCount > 0 || len(ahead) == 0 {
		j.availableAt = j.now
	}
	timeout := unavailableTimeout
	if !j.hasProgressed {
		timeout = initialUnavailableTimeout
	}
	// A claim of several holders gets longer: a largest block may be in transit. On a congested
	// link the pulls only compete with the push, and a paused node sends none.
	if j.isPaused || j.inbound.isCongested(j.now) {
		holderCount = 1
	}
	isStalled := j.now-j.progressAt > stallTimeout*time.Duration(min(max(holderCount, 1), 3))
	canFillGap := j.now-j.availableAt < timeout && !isStalled && !j.window.isFull()
	// A restore supersedes this history even while surviving voters extend it.
	if canFillGap &&
		!slices.ContainsFunc(ahead, func(n *neighbor) bool { return n.summary.head.History > head.History }) {
		return nil
	}
	if hasLaterBlock && !canFillGap {
		return j.window.findNewestRun()
	}
	j.pullHead(ahead)
	return nil
}

// pullHead makes the head of one of ahead the target, unless the current one is recent.
func (j *jumper) pullHead(ahead []*neighbor) {
	if j.now >= j.retargetAt && len(ahead) > 0 {
		j.target = getBlockID(ahead[j.config.Random.IntN(len(ahead))].summary.head)
		j.retargetAt = j.now + unavailableTimeout
		j.gaps.openGap(j.target, 0)
	}
}
