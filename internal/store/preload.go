package store

import (
	"context"
	"slices"

	"github.com/hulvane/epilog/internal/store/mapped"
)

// preloadBase reads and maps the chunks of the base, as far as they fit in three
// quarters of the available memory. Sequential reads are about a hundred times as
// fast as the page faults that they prevent. Nothing is locked, so the kernel may
// evict any page; the call after the next checkpoint restores it.
func (s *Store) preloadBase(ctx context.Context) {
	budget := mapped.ReadAvailableMemory() / 4 * 3
	var selected []*chunkFile
	// Patches come first: every lookup probes them, and they hold the keys in active use.
	for _, isPatch := range []bool{true, false} {
		for file := range s.Acquire().base.scanChunks() {
			if file.info.IsPatch == isPatch {
				selected = append(selected, file)
			}
		}
	}
	// Reloading a part of the base again and again would evict the pages that reads chose.
	if s.hasPreloaded.Swap(true) && s.Acquire().base.size > budget {
		return
	}
	const batchSize = 4 // Keeps the disk busy, and a page fault's wait behind the batch short.
	for batch := range slices.Chunk(selected, batchSize) {
		for _, file := range batch {
			budget -= int64(file.info.Size)
		}
		if budget < 0 || ctx.Err() != nil {
			return
		}
		loadChunks(batch)
	}
}

// loadChunks reads and maps files in system calls. A page fault would instead hold
// one of the runtime's processors while the disk works.
func loadChunks(files []*chunkFile) {
	var regions []*mapped.Region
	for _, file := range files {
		if file.region != nil {
			regions = append(regions, file.region)
		}
	}
	mapped.LoadRegions(regions...)
}

// deactivateReplacedChunks makes the chunks that left the base the first to leave the page cache.
func deactivateReplacedChunks(previous, next *base) {
	kept := next.indexChunks()
	for file := range previous.scanChunks() {
		if kept[file.info.Hash] == nil && file.region != nil {
			file.region.Deactivate()
		}
	}
}
