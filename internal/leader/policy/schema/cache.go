package schema

import (
	"container/list"
	"runtime/debug"
	"slices"
	"sync"
)

const (
	// The idle validators get 1/cacheDivisor of the Go runtime's memory limit, which a node derives from its own.
	cacheDivisor = 8
	// A validator holds about this much for each byte of its text, and for each step of its compilation.
	retainedMemoryPerByte, memoryPerCompileStep = 32, 64
)

// idleValidators belongs to the process, as the limit does. A few bytes of a pattern can compile to megabytes,
// so the quota on the text of guards does not bound it.
var idleValidators = validatorCache{getCapacity: func() int64 { return debug.SetMemoryLimit(-1) / cacheDivisor }}

// validatorCache holds the validators that no check is using, and evicts the least recently used.
type validatorCache struct {
	getCapacity func() int64

	mutex sync.Mutex
	// order has each *validator, the most recently used first. size is their total.
	order list.List
	size  int64
}

// validatorPool is the part of a validatorCache for one Schema, under the mutex of the cache.
type validatorPool struct{ elements []*list.Element }

// takeValidator returns nil if pool is empty.
func (c *validatorCache) takeValidator(pool *validatorPool) *validator {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(pool.elements) == 0 {
		return nil
	}
	return c.removeElement(pool.elements[len(pool.elements)-1])
}

func (c *validatorCache) addValidator(added *validator) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	added.pool.elements = append(added.pool.elements, c.order.PushFront(added))
	c.size += added.size
}

// evictValidators precedes each compilation, so a lone validator stays even if it exceeds the capacity.
func (c *validatorCache) evictValidators() {
	capacity := c.getCapacity()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.size > capacity {
		c.removeElement(c.order.Back())
	}
}

func (c *validatorCache) clearPool(pool *validatorPool) {
	for c.takeValidator(pool) != nil {
		continue
	}
}

func (c *validatorCache) removeElement(element *list.Element) *validator {
	removed := c.order.Remove(element).(*validator)
	removed.pool.elements = slices.DeleteFunc(removed.pool.elements, func(e *list.Element) bool { return e == element })
	c.size -= removed.size
	return removed
}
