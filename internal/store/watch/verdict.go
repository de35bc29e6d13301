package watch

import (
	"sync"

	"github.com/hulvane/epilog/internal/store/overlay"
)

// maxVerdictCount bounds a verdictCache. Watchers pass a transaction at about the same time, so it can be small.
const maxVerdictCount = 4096

// verdict says what a transaction is to the watchers of one range at one site.
type verdict struct {
	// isResolved is set if its operations do not describe it. hasChange is set if it then changes a key.
	isResolved, hasChange bool
}

type verdictID struct {
	index uint64
	site  overlay.Site
	keys  rangeID
}

// verdictCache lets watchers share a verdict. It is safe for concurrent use.
//
// When a rollout of a million keys becomes the base, it takes seconds to find that nothing has changed, and the
// watchers get no line meanwhile. If each did that work, a few on one core would all outlast their clients' idle
// timeouts, reconnect, and start again without end.
type verdictCache struct {
	mutex   sync.Mutex
	entries map[verdictID]func() (verdict, error)
}

// loadVerdict returns the result of decide, or of an earlier call's for the same id. It keeps no error.
func (c *verdictCache) loadVerdict(id verdictID, decide func() (verdict, error)) (verdict, error) {
	c.mutex.Lock()
	load := c.entries[id]
	if load == nil {
		if c.entries == nil || len(c.entries) >= maxVerdictCount {
			c.entries = map[verdictID]func() (verdict, error){}
		}
		load = sync.OnceValues(decide) // It drops decide after the call, and with it the event's block.
		c.entries[id] = load
	}
	c.mutex.Unlock()
	result, err := load()
	if err != nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		delete(c.entries, id)
	}
	return result, err
}
