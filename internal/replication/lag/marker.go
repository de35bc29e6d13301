package lag

import "time"

const (
	// markSpacing is the log between two marks, in seconds of the guaranteed rate. The leader learns of the
	// log in steps of that size, and each step costs every replica a report.
	markSpacing = 0.2
	// markAlignment is how soon replicas that have started at different blocks choose the same marks.
	markAlignment = time.Second
)

// marker chooses the marks: the blocks that a replica reports as soon as it has applied them.
//
// The leader's window advances only with those reports, so a sample on a timer would add its interval to
// each round trip. The choice depends only on the log. All replicas therefore report the same times, and the
// earliest of a subtree changes once for each mark, however many replicas that has.
type marker struct {
	// spacing is markSpacing in compressed bytes, or 0 until the guaranteed rate is known.
	spacing int
	// size counts the bytes after the last mark, or else those of period, which numbers the markAlignment of a block.
	size   int
	period int64
	// markTime is the Elapsed of the last mark.
	markTime int64
}

// addBlock takes each applied block in order, and reports whether it is a mark.
func (m *marker) addBlock(blockTime int64, size int) bool {
	if period := blockTime / int64(markAlignment); period != m.period {
		m.period, m.size = period, 0
	}
	// The time falls in a history that a restore has started, and the leader must not take a later one for confirmed.
	m.markTime = min(m.markTime, blockTime)
	if m.size += size; m.spacing == 0 || m.size < m.spacing {
		return false
	}
	m.size, m.markTime = 0, blockTime
	return true
}
