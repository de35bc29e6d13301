package archive

import (
	"context"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/system"
)

// Point is a state of the cluster.
type Point struct {
	Index uint64    `json:"index"`
	Time  time.Time `json:"time"`
}

func newPoint(position block.Position, wallTime int64) Point {
	return Point{Index: position.Index, Time: time.Unix(0, wallTime).UTC()}
}

// Gap is a range of which the archive has no blocks.
type Gap struct {
	From Point `json:"from"`
	To   Point `json:"to"`
	// IsRestore is set if the cluster has started a new history in between, which may have changed any key.
	IsRestore bool `json:"is_restore"`

	resumed block.Position
}

// Coverage describes the part of the log that a query has searched.
type Coverage struct {
	From Point `json:"from"`
	To   Point `json:"to"`
	Gaps []Gap `json:"gaps"`
}

// computeCoverage takes a result of sortSegments that is not empty.
func computeCoverage(segments []*segmentInfo) Coverage {
	end := segments[0]
	coverage := Coverage{From: newPoint(end.previous, end.firstTime)}
	for _, segment := range segments[1:] {
		isContiguous := segment.previous == end.last || segment.previous.Compare(end.last) < 0
		if !isContiguous {
			coverage.Gaps = append(coverage.Gaps, Gap{
				From: newPoint(end.last, end.time), To: newPoint(segment.previous, segment.firstTime),
				IsRestore: segment.previous.History != end.last.History, resumed: segment.previous,
			})
		}
		if segment.last.Compare(end.last) > 0 {
			end = segment
		}
	}
	coverage.To = newPoint(end.last, end.time)
	return coverage
}

// selectGaps returns the gaps that end at since or later. The first block after a vouch has an inherited time, so a
// restore ends at the time of the next.
func (a *Archive) selectGaps(ctx context.Context, gaps []Gap, since int64) (selected []Gap, err error) {
	for _, gap := range gaps {
		if gap.IsRestore {
			ownTime, _, err := a.findOwnTime(ctx, gap.resumed)
			if err != nil {
				return nil, err
			}
			gap.To = newPoint(gap.resumed, max(ownTime, gap.To.Time.UnixNano()))
		}
		if gap.To.Time.UnixNano() >= since {
			selected = append(selected, gap)
		}
	}
	return selected, nil
}

// isGap reports whether an archive that ends at end lacks blocks if it resumes after resumed. A new history
// replaces the old one's missing tail, so then only its own first changes count.
func isGap(end, resumed block.Position) bool {
	if resumed.History != end.History {
		return end.History != 0 && resumed.Index > resumed.History*system.IndexesPerHistory
	}
	return resumed != end
}
