package client

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/model/system"
)

const (
	// minHistoryGap is the least jump of the indexes at a restore or vouch whose lost history lasted 200 ms.
	minHistoryGap = 200 * system.IndexesPerHistory
	// maxGapCount bounds the requests that one read adds. A history's jump exceeds its ordinary gaps.
	maxGapCount = 4
)

// indexGap is a rise of the highest index that may span a restore, which may have lost the index from.
type indexGap struct{ from, to uint64 }

// gapList holds the widest gaps that no node has checked. A node checks only the one index
// that a read presents, so a write or a caller's min_index would otherwise hide a loss.
type gapList struct {
	mutex sync.Mutex
	gaps  []indexGap
}

func (l *gapList) addGap(added indexGap) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.gaps = append(l.gaps, added)
	slices.SortFunc(l.gaps, func(a, b indexGap) int { return cmp.Compare(b.to-b.from, a.to-a.from) })
	l.gaps = l.gaps[:min(len(l.gaps), maxGapCount)]
}

func (l *gapList) listGaps() []indexGap {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.gaps)
}

func (l *gapList) removeGaps(removed ...indexGap) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.gaps = slices.DeleteFunc(l.gaps, func(gap indexGap) bool { return slices.Contains(removed, gap) })
}

// raiseIndex raises HighestIndex to index. The state at index is known to include checkedIndex.
func (c *Client) raiseIndex(index, checkedIndex uint64) {
	for {
		current := c.highestIndex.Load()
		if index <= current {
			return
		}
		// The gap comes first, so that a read which presents index also finds it.
		if current != 0 && current != checkedIndex && index-current >= minHistoryGap {
			c.unchecked.addGap(indexGap{current, index})
		}
		if c.highestIndex.CompareAndSwap(current, index) {
			return
		}
	}
}

// checkGaps returns HistoryMismatch if the endpoint at position, which has reached index, has lost
// an index that c saw earlier.
func (c *Client) checkGaps(ctx context.Context, position int, index uint64) error {
	for _, gap := range c.unchecked.listGaps() {
		if gap.to > index {
			continue
		}
		if err := c.checkIndex(ctx, position, gap.from); err != nil {
			return err
		}
		c.unchecked.removeGaps(gap)
	}
	return nil
}

// checkIndex presents index to the endpoint at position, in a read of no keys that does not wait.
func (c *Client) checkIndex(ctx context.Context, position int, index uint64) error {
	request := newCall(kindQuery, http.MethodPost, "/v1/read", []byte(`{"keys":[]}`),
		withNumber("min_index", index), WithTimeout(time.Millisecond))
	request.isProbe, request.clusterID = true, c.ClusterID()
	receiveJSON(request, &Page{})
	return c.sendAttempt(ctx, position, request)
}

// forgetLostIndexes follows a HistoryMismatch for request, so that the next call does not report the same loss.
// It keeps a highest index that is valid. A stream runs beside the reads, so the next of those still reports the loss.
func (c *Client) forgetLostIndexes(ctx context.Context, position int, request *call) {
	// A conflict has raised the highest index to one of the new history. A write or a stream names none.
	if index := c.HighestIndex(); index != 0 && !request.hasConflictIndex &&
		CodeOf(c.checkIndex(ctx, position, index)) == HistoryMismatch {
		c.hasUnreportedLoss.Store(request.isStream)
		c.highestIndex.CompareAndSwap(index, 0)
	} else if !request.isStream {
		c.hasUnreportedLoss.Store(false)
	}
	c.unchecked.removeGaps(c.unchecked.listGaps()...)
}
