package store

import (
	"maps"
	"sync"
	"weak"
)

// cacheCapacity holds several seconds of changes at the reference write rate.
const cacheCapacity = 12 << 20

// boundedCache keeps the most recently added values: up to cacheCapacity bytes,
// and at least one. The zero value is ready and safe for concurrent use.
type boundedCache[K comparable, V any] struct {
	// loadMutex makes concurrent misses of one key load it once.
	loadMutex sync.Mutex
	mutex     sync.RWMutex
	values    map[K]V
	queue     []cachedKey[K] // Oldest first.
	size      int
}

type cachedKey[K any] struct {
	key  K
	size int
}

func (c *boundedCache[K, V]) get(key K) (V, bool) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	value, found := c.values[key]
	return value, found
}

func (c *boundedCache[K, V]) add(key K, value V, size int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.size += size; c.size > cacheCapacity && len(c.queue) > 0; c.queue = c.queue[1:] {
		c.size -= c.queue[0].size
		delete(c.values, c.queue[0].key)
	}
	if c.values == nil {
		c.values = map[K]V{}
	}
	c.values[key], c.queue = value, append(c.queue, cachedKey[K]{key, size})
}

func (c *boundedCache[K, V]) getOrLoad(key K, load func() (value V, size int, err error)) (V, error) {
	if value, found := c.get(key); found {
		return value, nil
	}
	c.loadMutex.Lock()
	defer c.loadMutex.Unlock()
	if value, found := c.get(key); found {
		return value, nil
	}
	value, size, err := load()
	if err == nil {
		c.add(key, value, size)
	}
	return value, err
}

// weakCache finds values for as long as they are reachable from elsewhere. The zero value is ready
// and safe for concurrent use.
type weakCache[K comparable, V any] struct {
	mutex  sync.Mutex
	values map[K]weak.Pointer[V]
	// sweptCount is the number of values after the last removal of collected ones.
	sweptCount int
}

func (c *weakCache[K, V]) get(key K) *V {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.values[key].Value()
}

func (c *weakCache[K, V]) add(key K, value *V) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.values == nil {
		c.values = map[K]weak.Pointer[V]{}
	}
	if c.values[key] = weak.Make(value); len(c.values) > 2*c.sweptCount {
		maps.DeleteFunc(c.values, func(_ K, held weak.Pointer[V]) bool { return held.Value() == nil })
		c.sweptCount = len(c.values)
	}
}
