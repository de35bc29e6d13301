package source

import (
	"slices"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/replication/catchup/protocol"
	"github.com/hulvane/epilog/internal/store"
)

const (
	// checkpointRefreshInterval keeps polls off the store's locks.
	checkpointRefreshInterval = 200 * time.Millisecond
	// maxCachedCheckpoints covers the manifests that receivers may still be on.
	maxCachedCheckpoints = 12
)

// heldCheckpoint is an attested checkpoint, and which of its chunks this node has. It is immutable.
type heldCheckpoint struct {
	store.Checkpoint
	summary     protocol.CheckpointSummary
	chunks      protocol.Bitmap
	refreshedAt time.Time
}

// checkpointCache remembers the checkpoints that were offered or asked for. It is safe for concurrent use.
type checkpointCache struct {
	store *store.Store

	mutex sync.Mutex
	// held starts with the most recently refreshed.
	held              []*heldCheckpoint
	newest            protocol.CheckpointSummary
	newestRefreshedAt time.Time
}

// addCheckpoint makes a checkpoint's chunks available to peers as they arrive.
func (c *checkpointCache) addCheckpoint(added store.Checkpoint) protocol.CheckpointSummary {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.refreshCheckpoint(added).summary
}

func (c *checkpointCache) refreshCheckpoint(checkpoint store.Checkpoint) *heldCheckpoint {
	chunks := checkpoint.Manifest.Chunks
	refreshed := &heldCheckpoint{
		Checkpoint: checkpoint, chunks: protocol.NewBitmap(len(chunks)), refreshedAt: time.Now(),
	}
	for index := range chunks {
		if c.store.HasChunk(chunks[index].Hash) {
			refreshed.chunks.Add(index)
		}
	}
	index := slices.IndexFunc(c.held, func(held *heldCheckpoint) bool { return held.Manifest == checkpoint.Manifest })
	if index >= 0 {
		refreshed.summary = c.held[index].summary
		c.held = slices.Delete(c.held, index, index+1)
	} else {
		refreshed.summary = protocol.SummarizeCheckpoint(checkpoint)
	}
	c.held = slices.Insert(c.held[:min(len(c.held), maxCachedCheckpoints-1)], 0, refreshed)
	return refreshed
}

// findCheckpoint returns nil if the manifest is unknown. The store keeps a checkpoint that is asked for.
func (c *checkpointCache) findCheckpoint(manifestHash block.Hash) *heldCheckpoint {
	if manifestHash == (block.Hash{}) {
		return nil
	}
	c.store.RetainCheckpoint(manifestHash)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, held := range c.held {
		if held.summary.ManifestHash != manifestHash {
			continue
		}
		if time.Since(held.refreshedAt) < checkpointRefreshInterval {
			return held
		}
		return c.refreshCheckpoint(held.Checkpoint)
	}
	if stored, found := c.store.FindCheckpoint(manifestHash); found {
		return c.refreshCheckpoint(stored)
	}
	return nil
}

// findChunk returns a chunk of a cached checkpoint, and that checkpoint's size.
func (c *checkpointCache) findChunk(hash block.Hash) (info store.ChunkInfo, checkpointSize uint64, found bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, held := range c.held {
		for i := range held.Manifest.Chunks {
			if held.Manifest.Chunks[i].Hash == hash {
				return held.Manifest.Chunks[i], held.summary.Size, true
			}
		}
	}
	return info, 0, false
}

// getNewestCheckpoint returns the store's newest attested checkpoint, or the zero value.
func (c *checkpointCache) getNewestCheckpoint() protocol.CheckpointSummary {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Since(c.newestRefreshedAt) >= checkpointRefreshInterval {
		c.newest, c.newestRefreshedAt = protocol.CheckpointSummary{}, time.Now()
		if checkpoint, found := c.store.CertifiedCheckpoint(); found {
			c.newest = c.refreshCheckpoint(checkpoint).summary
		}
	}
	return c.newest
}
