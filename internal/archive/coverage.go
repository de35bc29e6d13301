package archive

import (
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
}

// Coverage describes the part of the log that a query has searched.
type Coverage struct {
	From Point `json:"from"`
	To   Point `json:"to"`
	Gaps []Gap `json:"gaps"`
}

// computeCoverage takes a result of sortSegments that is not empty. It omits the gaps that end before since.
func computeCoverage(segments []*segmentInfo, since int64) Coverage {
	end := segments[0]
	coverage := Coverage{From: newPoint(end.previous, end.firstTime)}
	for _, segment := range segments[1:] {
		isContiguous := segment.previous == end.last || segment.previous.Compare(end.last) < 0
		if !isContiguous && segment.firstTime >= since {
			coverage.Gaps = append(coverage.Gaps, Gap{
				From: newPoint(end.last, end.time), To: newPoint(segment.previous, segment.firstTime),
				IsRestore: segment.previous.History != end.last.History,
			})
		}
		if segment.last.Compare(end.last) > 0 {
			end = segment
		}
	}
	coverage.To = newPoint(end.last, end.time)
	return coverage
}

// isGap reports whether an archive that ends at end lacks blocks if it resumes after resumed. A new history
// replaces the old one's missing tail, so then only its own first changes count.
func isGap(end, resumed block.Position) bool {
	if resumed.History != end.History {
		return end.History != 0 && resumed.Index > resumed.History*system.IndexesPerHistory
	}
	return resumed != end
}
