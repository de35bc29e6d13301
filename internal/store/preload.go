package store

import (
	"context"
	"slices"

	"github.com/hulvane/epilog/internal/store/checkpoint"
	"github.com/hulvane/epilog/internal/store/mapped"
)

// preloadBase reads and maps the chunks of the base, as far as they fit in three
// quarters of the available memory. Sequential reads are about a hundred times as
// fast as the page faults that they prevent. Nothing is locked, so the kernel may
// evict any page; the call after the next checkpoint restores it.
func (s *Store) preloadBase(ctx context.Context) {
	budget := mapped.ReadAvailableMemory() / 4 * 3
	var selected []*checkpoint.File
	// Patches come first: every lookup probes them, and they hold the keys in active use.
	for _, isPatch := range []bool{true, false} {
		for _, file := range s.Acquire().base.Files {
			if file.Info.IsPatch == isPatch {
				selected = append(selected, file)
			}
		}
	}
	// Reloading a part of the base again and again would evict the pages that reads chose.
	if s.hasPreloaded.Swap(true) && s.Acquire().base.Size > budget {
		return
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
