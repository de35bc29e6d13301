package node

import (
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/replication/gossip"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

// maxSurplusDuration bridges the moments in which a transfer starts and is counted beside the gossip that it
// replaces. Such a surplus does not restart the time for which a replica has been losing.
const maxSurplusDuration = 15 * time.Second

// linkMonitor remembers since when a replica has been falling further behind. It is safe for concurrent use.
type linkMonitor struct {
	mutex sync.Mutex
	// The current period of deficits lasts from losingSince to lastDeficitAt. losingSince is zero if there is none.
	losingSince, lastDeficitAt time.Time
}

// observeLink returns the link of a replica whose catch-up, which may be nil, receives beside its gossip. A node that
// is current is never losing, because the two rates then differ only by chance. It clears the time left of
// catchup throughout a period of deficits, in which the log grows faster than the transfer.
func (m *linkMonitor) observeLink(now time.Time, stats *gossip.Stats, catchup *apitypes.Catchup,
	isCurrent bool,
) *apitypes.Link {
	link := &apitypes.Link{
		ReceiveBytesPerSecond: int64(stats.Link.ReceiveRate), LogBytesPerSecond: int64(stats.Link.LogRate),
		Loss: stats.Loss, IsPushSuspended: stats.Link.IsPushSuspended,
	}
	if catchup != nil {
		link.ReceiveBytesPerSecond += catchup.BytesPerSecond
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if isCurrent || now.Sub(m.lastDeficitAt) > maxSurplusDuration {
		m.losingSince = time.Time{}
	}
	if !isCurrent && link.ReceiveBytesPerSecond < link.LogBytesPerSecond {
		if m.lastDeficitAt = now; m.losingSince.IsZero() {
			m.losingSince = now
		}
		link.LosingForMs = max(now.Sub(m.losingSince).Milliseconds(), 1)
	}
	if catchup != nil && !m.losingSince.IsZero() {
		catchup.SecondsLeft = 0
	}
	return link
}
