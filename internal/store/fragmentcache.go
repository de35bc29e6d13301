package store

import (
	"maps"
	"runtime"
	"weak"

	"github.com/hulvane/epilog/internal/model/kv"
)

// fragmentID names a fragment by the index at which it was committed.
type fragmentID struct{ index, number uint64 }

type decodedFragment struct {
	ops  []kv.Op
	size int
}

// fragmentCache shares decoded fragments between watchers. It also finds a large one that has been
// evicted while a watcher still visits it, so that many stalled watchers hold one copy of a value.
type fragmentCache struct {
	recent boundedCache[fragmentID, *decodedFragment]
	// large is guarded by recent.loadMutex.
	large map[fragmentID]weak.Pointer[decodedFragment]
}

// visitFragment calls visit with the operations of a fragment, and load if nobody holds them.
func (c *fragmentCache) visitFragment(
	id fragmentID, load func() (ops []kv.Op, size int, err error), visit func([]kv.Op) bool,
) (canContinue bool, err error) {
	const minLargeSize = 512 << 10
	fragment, err := c.recent.getOrLoad(id, func() (*decodedFragment, int, error) {
		if held := c.large[id].Value(); held != nil {
			return held, held.size, nil
		}
		ops, size, err := load()
		loaded := &decodedFragment{ops, size}
		if err == nil && size >= minLargeSize {
			c.addLarge(id, loaded)
		}
		return loaded, size, err
	})
	if err != nil {
		return false, err
	}
	defer runtime.KeepAlive(fragment)
	return visit(fragment.ops), nil
}

func (c *fragmentCache) addLarge(id fragmentID, added *decodedFragment) {
	if c.large == nil {
		c.large = map[fragmentID]weak.Pointer[decodedFragment]{}
	}
	maps.DeleteFunc(c.large, func(_ fragmentID, held weak.Pointer[decodedFragment]) bool { return held.Value() == nil })
	c.large[id] = weak.Make(added)
}
