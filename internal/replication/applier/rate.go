package applier

import (
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
)

// rateDecay averages over about a hundred blocks: two seconds of a large fleet's log.
const rateDecay = 0.99

// logRateMeter measures the log by its leader's time, so a slow link does not lower
// the rate. It is safe for concurrent use.
type logRateMeter struct {
	mutex          sync.Mutex
	previous       block.Header
	bytes, seconds float64
}

func (m *logRateMeter) addBlock(added *block.Block) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if added.History == m.previous.History && added.Sequence == m.previous.Sequence+1 {
		m.bytes = m.bytes*rateDecay + float64(len(added.Bytes()))
		m.seconds = m.seconds*rateDecay + time.Duration(added.Elapsed-m.previous.Elapsed).Seconds()
	}
	m.previous = added.Header
}

// getRate returns bytes per second, or zero before the blocks span a tenth of a second.
func (m *logRateMeter) getRate() float64 {
	const minSeconds = 0.1
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.seconds < minSeconds {
		return 0
	}
	return m.bytes / m.seconds
}
