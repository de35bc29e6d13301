package store

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/hulvane/epilog/internal/store/checkpoint"
	"github.com/hulvane/epilog/internal/store/chunk"
	"github.com/hulvane/epilog/internal/store/mapped"
)

const (
	// recordCacheDivisor gives the part of the available memory that the record cache takes. Of 4 GiB
	// that is room for 2M records of the reference data.
	recordCacheDivisor = 10
	// indexMemoryDivisor gives the part of the memory limit that copied indexes may take, which is 145M keys
	// in 4 GiB. The kernel cannot evict them, so without a bound a store that is merely slow would be killed.
	indexMemoryDivisor = 4
	minIndexMemorySize = 16 << 20
)

// residency is the state of preloadBase.
type residency struct {
	// changedLimit is the last argument of Store.SetMemoryLimit, or 0.
	changedLimit atomic.Int64
	// mutex is held during preloadBase.
	mutex        sync.Mutex
	hasPreloaded bool
	isPaging     atomic.Bool
	indexSize    atomic.Int64
	// cache is nil until the base first exceeds the memory.
	cache atomic.Pointer[chunk.RecordCache]
}

func (r *residency) releaseCache() {
	if cache := r.cache.Load(); cache != nil {
		cache.Clear()
	}
}

// IsPaging reports whether the base exceeds the memory, so that any read may wait for the disk.
func (s *Store) IsPaging() bool { return s.residency.isPaging.Load() }

// preloadBase adapts the reads to the memory. A base that fits in three quarters of what is available is read
// and mapped whole: sequential reads are about a hundred times as fast as the page faults that they prevent.
// Nothing is locked, so the kernel may evict any page; the next call restores it. A larger base is paging: only
// its indexes and the records in use are sure to stay in memory.
func (s *Store) preloadBase(ctx context.Context) {
	r := &s.residency
	r.mutex.Lock()
	defer r.mutex.Unlock()
	view, available := s.getSharedView(), mapped.ReadAvailableMemory()
	memoryLimit := s.getMemoryOptions().MemoryLimit
	if memoryLimit > 0 {
		available = min(available, memoryLimit)
	}
	budget := available / 4 * 3
	isPaging := view.base.Size > budget
	if r.isPaging.Swap(isPaging) != isPaging {
		s.options.Logger.Info("changed how the store is read", "exceeds_memory", isPaging,
			"store_bytes", view.base.Size, "available_bytes", available)
	}
	if isPaging && r.cache.Load() == nil {
		r.cache.Store(chunk.NewRecordCache(int(min(available, view.base.Size) / recordCacheDivisor)))
	}
	var maxIndexSize int64
	if isPaging {
		limit := cmp.Or(memoryLimit, mapped.ReadMemoryLimit())
		maxIndexSize = max(limit/indexMemoryDivisor, minIndexMemorySize)
	}
	r.copyIndexes(ctx, view, maxIndexSize)
	// Reloading a part of the base again and again would evict the pages that reads chose.
	if !isPaging || !r.hasPreloaded {
		loadBase(ctx, view.base, budget)
	}
	r.hasPreloaded = true
}

// copyIndexes makes the chunks of view paging as far as their indexes fit in maxSize. The others are read
// through page faults.
func (r *residency) copyIndexes(ctx context.Context, view *View, maxSize int64) {
	var totalSize, copiedSize int64
	for _, file := range view.base.Files {
		if totalSize += int64(file.Reader.GetIndexSize()); totalSize > maxSize {
			file.StopPaging()
		} else if copiedSize = totalSize; ctx.Err() == nil {
			view.health.reportDamage(file.StartPaging(r.cache.Load()))
		}
	}
	r.indexSize.Store(copiedSize)
}

// loadBase loads up to budget bytes. Patches come first, because they hold the keys in active use.
func loadBase(ctx context.Context, base *checkpoint.Base, budget int64) {
	var selected []*checkpoint.File
	for _, isPatch := range []bool{true, false} {
		for _, file := range base.Files {
			if file.Info.IsPatch == isPatch {
				selected = append(selected, file)
			}
		}
	}
	const batchSize = 4 // Keeps the disk busy, and a page fault's wait behind the batch short.
	for batch := range slices.Chunk(selected, batchSize) {
		for _, file := range batch {
			budget -= int64(file.Info.Size)
		}
		if budget < 0 || ctx.Err() != nil {
			return
		}
		checkpoint.LoadFiles(batch)
	}
}

// deactivateReplacedChunks makes the chunks that left the base the first to leave the page cache.
func deactivateReplacedChunks(previous, next *checkpoint.Base) {
	kept := next.IndexFiles()
	for _, file := range previous.Files {
		if kept[file.Info.Hash] == nil && file.Region != nil {
			file.Region.Deactivate()
		}
	}
}
