package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
)

// checkpointMark is a block that asked for a checkpoint.
type checkpointMark struct {
	position  block.Position
	stamp     block.Stamp
	appliedAt time.Time
	isFull    bool // See block.Body.IsFullCheckpoint.
}

// pacer decides when and on which thread a checkpoint's work runs.
type pacer interface {
	runStep(step func())
	// restAfterWork is called within a step, after each chunk.
	restAfterWork(context.Context)
}

// checkpointWriter derives the checkpoint of one mark from the previous one. Each
// shard is reused, patched or compacted. The result depends only on the previous
// manifest and the log, so every node writes the same bytes.
type checkpointWriter struct {
	*chunkWriter
	layout layout
	mark   checkpointMark
	pacer  pacer
	// view is the state at mark. Its base is the previous checkpoint.
	view *View
	// Records of requestSpace that expire before requestCutoff are dropped.
	requestCutoff int64
	// changedKeys is reused from shard to shard.
	changedKeys [][]byte
}

// writeCheckpoint writes the oldest pending checkpoint, if there is one.
func (s *Store) writeCheckpoint(ctx context.Context, pacer pacer) error {
	g := s.lockGeneration()
	marks, view := slices.Clone(g.marks), *g.view.Load()
	s.applyMutex.Unlock()
	if len(marks) == 0 {
		return nil
	}
	defer view.Release()
	startedAt, mark := time.Now(), marks[0]
	view.layers = view.layers[view.countLayersAfter(mark.position.Sequence):]
	c := checkpointWriter{
		chunkWriter: newChunkWriter(s.disk, g.number, mark.position, mark.stamp, s.options.layout.chunkSize),
		layout:      s.options.layout, mark: mark, pacer: pacer, view: &view,
		requestCutoff: view.getRequestCutoff(mark.stamp.Elapsed),
	}
	c.userTable, c.durable, c.manifest.Scope = view.GetTable(), *g.liveChunks.Load(), view.GetScope()
	c.onChunk = func() error {
		pacer.restAfterWork(ctx)
		if g.isClosed() {
			return ErrClosed
		}
		return ctx.Err()
	}
	manifest, nextBase, err := c.writeFiles(g)
	if err == nil {
		err = s.changeFiles(g, func() error { return s.commitCheckpoint(g, mark, manifest, nextBase) })
	}
	if err != nil {
		// On a full disk, Apply needs the space of the new chunks.
		err = errors.Join(err, s.changeFiles(g, func() error { return s.removeUncommittedFiles(g) }))
	}
	g.recordCheckpointResult(err)
	if err != nil {
		return fmt.Errorf("write checkpoint %d: %w", mark.position.Sequence, err)
	}
	s.checkpointsWritten.Add(1)
	s.checkpointBytes.Add(uint64(c.unsynced.sumSizes()))
	s.checkpointDuration.Store(int64(time.Since(startedAt)))
	s.options.Logger.Info("wrote checkpoint", "sequence", mark.position.Sequence, "index", mark.position.Index,
		"bytes", nextBase.size, "written_bytes", c.unsynced.sumSizes(), "duration", time.Since(startedAt))
	return nil
}

// writeFiles makes everything durable but the catalog, and returns the opened base.
func (c *checkpointWriter) writeFiles(g *generation) (*Manifest, *base, error) {
	// Watches and peers need the log that leads up to a checkpoint.
	if err := g.syncLog(); err != nil {
		return nil, nil, err
	}
	if err := c.writeSpaces(); err != nil {
		if errors.Is(err, ErrCorrupt) { // Patches and compactions also read chunks without the view.
			c.view.health.reportDamage(err)
		}
		return nil, nil, err
	}
	manifest, err := c.finish()
	if err != nil {
		return nil, nil, err
	}
	next := newBase(manifest)
	c.pacer.runStep(func() { err = next.openChunks(c.directory, c.view.base.indexChunks(), c.view.health) })
	if err != nil {
		return nil, nil, err
	}
	return manifest, next, c.disk.writeManifest(g.number, manifest)
}

func (c *checkpointWriter) writeSpaces() (err error) {
	for space := range spaceCount {
		const shardsPerStep = 8
		for shards := range slices.Chunk(c.view.base.spaces[space], shardsPerStep) {
			c.pacer.runStep(func() {
				for i := 0; i < len(shards) && err == nil; i++ {
					err = c.view.Guard(func() error { return c.writeShard(space, &shards[i]) })
				}
			})
			if err != nil {
				return err
			}
		}
		c.pacer.runStep(func() { err = c.flushChunk() })
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *checkpointWriter) writeShard(space kv.Space, source *shard) error {
	if c.mark.isFull {
		return c.copyItems(space, source)
	}
	isTableCurrent, err := c.hasCurrentTable(space, source)
	if err != nil {
		return err
	}
	// An undersized chunk that is still pending absorbs this shard.
	if c.pending.ItemCount == 0 && isTableCurrent {
		if !c.isChanged(space, source) {
			c.manifest.Chunks = append(c.manifest.Chunks, source.listChunkInfos()...)
			return nil
		}
		if err := c.patchShard(space, source); !errors.Is(err, errNeedsCompaction) {
			return err
		}
		c.discardChunk()
	}
	c.cutSize = c.layout.getCutSize(space, source)
	if err := c.copyItems(space, source); err != nil || c.layout.isUndersized(space, c.builder.Size()) {
		return err
	}
	return c.flushChunk()
}

// hasCurrentTable reports false for a shard that is due for compaction with another compression table.
func (c *checkpointWriter) hasCurrentTable(space kv.Space, source *shard) (bool, error) {
	if len(source.chunks) == 0 {
		return true, nil
	}
	file := source.getBaseChunk()
	return file.reader.Table() == c.getTable(space), file.checkMapped()
}

func (c *checkpointWriter) isChanged(space kv.Space, source *shard) bool {
	if space == requestSpace {
		// Records are in order of expiry, after the one hold.
		for item := range c.view.Scan(space, source.keys) {
			if item.ElapsedDeadline < c.requestCutoff {
				return true
			}
			if !slices.Equal(item.Key, requestHoldKey) {
				break
			}
		}
	}
	return slices.ContainsFunc(c.view.layers, func(layer viewLayer) bool { return layer.MayChange(space, source.keys) })
}

// copyItems adds the current items of source to the base chunks.
func (c *checkpointWriter) copyItems(space kv.Space, source *shard) error {
	loadChunks(source.chunks)
	return c.addRange(c.view, space, source.keys, c.requestCutoff)
}

// addRange adds the items of keys, without the request records that expire before requestCutoff.
func (w *chunkWriter) addRange(view *View, space kv.Space, keys kv.Range, requestCutoff int64) error {
	for item := range view.ScanRecords(space, keys) {
		if space == requestSpace && item.ElapsedDeadline < requestCutoff {
			continue
		}
		if err := w.addRecord(space, item); err != nil {
			return err
		}
	}
	return view.Err()
}

// commitCheckpoint switches to nextBase. The caller holds filesMutex.
func (s *Store) commitCheckpoint(g *generation, mark checkpointMark, manifest *Manifest, nextBase *base) error {
	if g.isSuperseded.Load() {
		return errSuperseded
	}
	previous, certificates := g.view.Load(), s.getCertificates()
	next := catalog{number: g.number}
	next.checkpoints = s.selectCheckpoints(append(slices.Clip(g.checkpoints), manifest), manifest.Elapsed)
	next.earlierCertificates = slices.DeleteFunc(slices.Clone(certificates), func(logged loggedCertificate) bool {
		return logged.blockSequence > mark.position.Sequence || logged.Sequence < next.checkpoints[0].Position.Sequence
	})
	if time.Since(mark.appliedAt) < retainedViewIdleTimeout {
		s.history.retainView(previous, kv.Range{}, mark.appliedAt)
	}
	err := s.replaceCatalog(g, next, nextBase)
	if err == nil {
		deactivateReplacedChunks(previous.base, nextBase)
	}
	return err
}
