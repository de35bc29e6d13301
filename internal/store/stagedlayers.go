package store

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/delta"
	"github.com/hulvane/epilog/internal/store/watch"
)

const (
	// A transaction with fewer fragments is cheap to read whole.
	minRebuiltFragmentCount = 16
	// maxUnsharedReadCount watchers read a transaction's fragments before its layer is rebuilt, which costs about
	// as much as their reads. So a single watcher never pays for it, and evictions cost at most a constant factor.
	maxUnsharedReadCount = 3
	// The rebuilt layers stay within these sizes, apart from the newest one. That includes those in use.
	maxRebuiltMemorySize, maxRebuiltFileSize = 128 << 20, 1 << 30
)

// stagedLayerCache holds layers of large transactions that a checkpoint has replaced, rebuilt from their
// fragments. Otherwise each of many narrow watchers would read the whole transaction. It is safe for concurrent use.
type stagedLayerCache struct {
	// buildSlot admits one build at a time.
	buildSlot chan struct{}
	// mutex also guards the fields of each entry.
	mutex   sync.Mutex
	entries map[transactionID]*stagedLayerEntry
}

type transactionID struct{ history, index uint64 }

type stagedLayerEntry struct {
	readCount int
	usedAt    time.Time
	// pinCount is the number of watchers that use the entry. Evicting its layer would free no memory.
	pinCount int
	// layer is nil until a build has succeeded.
	layer     *stagedLayer
	hasFailed bool
}

// stagedLayer holds the staged operations of one transaction. Its values are in files that have no name.
type stagedLayer struct {
	delta.Snapshot
	memorySize, fileSize int64
}

// acquireLayer returns nil if the caller must read the fragments itself. entry is from pinEntry.
func (c *stagedLayerCache) acquireLayer(
	ctx context.Context, entry *stagedLayerEntry, build func() (*stagedLayer, error),
) *stagedLayer {
	if layer, needsBuild := c.getLayer(entry); !needsBuild {
		return layer
	}
	select {
	case c.buildSlot <- struct{}{}:
		defer func() { <-c.buildSlot }()
	case <-ctx.Done():
		return nil
	}
	if layer, needsBuild := c.getLayer(entry); !needsBuild || !c.evictLayers() {
		return layer
	}
	layer, err := build() // After an error, such as a full disk, the fragments still serve.
	c.mutex.Lock()
	entry.layer, entry.hasFailed, entry.usedAt = layer, err != nil && ctx.Err() == nil, time.Now()
	c.mutex.Unlock()
	c.evictLayers()
	return layer
}

// pinEntry keeps the entry of id until unpinEntry. isFullRead is set if the caller would read all fragments.
func (c *stagedLayerCache) pinEntry(id transactionID, isFullRead bool) *stagedLayerEntry {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.entries == nil {
		c.entries = map[transactionID]*stagedLayerEntry{}
	}
	if c.entries[id] == nil {
		c.entries[id] = &stagedLayerEntry{}
	}
	entry := c.entries[id]
	if entry.usedAt = time.Now(); isFullRead {
		entry.readCount++
	}
	entry.pinCount++
	return entry
}

func (c *stagedLayerCache) unpinEntry(entry *stagedLayerEntry) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry.pinCount--
}

func (c *stagedLayerCache) getLayer(entry *stagedLayerEntry) (layer *stagedLayer, needsBuild bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return entry.layer, entry.layer == nil && !entry.hasFailed && entry.readCount > maxUnsharedReadCount
}

// evictLayers drops the least recently used layers that exceed the size limits. It returns false
// if the pinned layers alone exceed them.
func (c *stagedLayerCache) evictLayers() (isWithinLimits bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var memorySize, fileSize int64
	addLayer := func(layer *stagedLayer) {
		memorySize, fileSize = memorySize+layer.memorySize, fileSize+layer.fileSize
	}
	exceedsLimits := func() bool { return memorySize > maxRebuiltMemorySize || fileSize > maxRebuiltFileSize }
	for _, entry := range c.entries {
		if entry.layer != nil && entry.pinCount > 0 {
			addLayer(entry.layer)
		}
	}
	isWithinLimits = !exceedsLimits()
	for _, id := range slices.SortedFunc(maps.Keys(c.entries), func(a, b transactionID) int {
		return c.entries[b].usedAt.Compare(c.entries[a].usedAt)
	}) {
		if entry := c.entries[id]; entry.layer != nil && entry.pinCount == 0 {
			if addLayer(entry.layer); exceedsLimits() {
				delete(c.entries, id)
			}
		}
	}
	return isWithinLimits
}

func (c *stagedLayerCache) dropLayer(id transactionID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.entries, id)
}

// expireLayers drops the layers that have expired at now.
func (c *stagedLayerCache) expireLayers(now time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maps.DeleteFunc(c.entries, func(_ transactionID, entry *stagedLayerEntry) bool {
		return entry.pinCount == 0 && now.Sub(entry.usedAt) > retainedViewIdleTimeout
	})
}

// buildLayer reads the staged operations on every user key into a new layer.
func (s *stagedOps) buildLayer(ctx context.Context, g *generation) (*stagedLayer, error) {
	layer, values := delta.NewLayer(), delta.Heap{Directory: g.values.Directory, RunWrite: s.store.disk.runWrite}
	defer values.Release(math.MaxUint64)
	var data []byte
	var writeErr error
	all := stagedOps{store: s.store, position: s.position, index: s.index, staged: s.staged}
	err := all.visitAllFragments(ctx, g, func(ops []kv.Op, parts watch.ValueParts) bool {
		if data, writeErr = parts.AppendValue(data[:0], ops[0].Value); writeErr != nil {
			return false
		}
		if parts != nil {
			ops = slices.Clone(ops)
			ops[0].Value = data
		}
		for i := 1; i < len(ops); i++ {
			data = append(data, ops[i].Value...)
		}
		var stored delta.StoredValue
		if stored, writeErr = values.Write(0, data); writeErr != nil {
			return false
		}
		values.Commit(stored)
		for i, rest := 0, stored.Data; i < len(ops); i++ {
			layer.Add(&ops[i], s.index, stored.Slice(rest[:len(ops[i].Value)]))
			rest = rest[len(ops[i].Value):]
		}
		return ctx.Err() == nil
	})
	if err := cmp.Or(err, writeErr, ctx.Err()); err != nil {
		return nil, err
	}
	built := &stagedLayer{Snapshot: layer.Snapshot(), memorySize: layer.MemorySize()}
	_, built.fileSize = values.GetSizes()
	return built, nil
}
