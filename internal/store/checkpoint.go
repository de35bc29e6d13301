package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/model/kv"
)

// defaultCheckpointStep is how many bytes of new chunks a checkpoint writes
// before it commits them and frees those that they replace.
const defaultCheckpointStep = 192 << 20

// checkpointWriter rewrites the base, in key order, as of one checkpoint mark.
// It holds no view for long, because a view pins every chunk of its base.
type checkpointWriter struct {
	store      *Store
	generation *generation
	mark       checkpointMark
	writer     chunkWriter
	// chunks holds the new checkpoint so far.
	chunks          [spaceCount][]*chunkFile
	uncommittedSize int
	// hasOrphans is set while chunk files exist that no catalog on disk can name.
	hasOrphans bool
}

// writeCheckpoint writes the newest pending checkpoint, if there is one. It
// calls pace after each chunk and commits after stepSize bytes.
func (s *Store) writeCheckpoint(ctx context.Context, stepSize int, pace func(size int)) error {
	g := s.lockGeneration()
	c, isPending := &checkpointWriter{store: s, generation: g, mark: g.mark}, g.isCheckpointPending()
	s.applyMutex.Unlock()
	if !isPending {
		return nil
	}
	startedAt := time.Now()
	c.writer = chunkWriter{disk: s.disk, directory: s.disk.getChunkDirectory(g.number),
		onChunk: func(info ChunkInfo) error {
			file := &chunkFile{info: info}
			c.chunks[info.Space] = append(c.chunks[info.Space], file)
			c.uncommittedSize, c.hasOrphans = c.uncommittedSize+info.Size, true
			pace(info.Size)
			if g.isClosed() {
				return ErrClosed
			}
			return errors.Join(ctx.Err(), file.open(c.writer.directory))
		}}
	c.writer.builder.SizeShift = s.options.chunkSizeShift
	if err := c.writeSpaces(stepSize); err != nil {
		if c.hasOrphans && !g.isClosed() { // On a full disk, Apply needs their space.
			err = errors.Join(err, s.changeFiles(g, func() error { return s.removeDeadChunks(g) }))
		}
		return fmt.Errorf("write checkpoint %d: %w", c.mark.position.Sequence, err)
	}
	s.checkpointsWritten.Add(1)
	s.checkpointDuration.Store(int64(time.Since(startedAt)))
	s.options.Logger.Info("wrote checkpoint", "sequence", c.mark.position.Sequence, "index", c.mark.position.Index,
		"bytes", g.view.Load().base.size, "duration", time.Since(startedAt))
	return nil
}

func (c *checkpointWriter) writeSpaces(stepSize int) error {
	// A base that is partly as of the mark is unusable without the log up to it.
	if err := c.generation.syncLog(); err != nil {
		return err
	}
	for space := range spaceCount {
		next, err := c.writeRange(space, nil)
		for ; err == nil && len(next) > 0; next, err = c.writeRange(space, next) {
			if c.uncommittedSize >= stepSize && space != stagingSpace {
				if err := c.commitStep(space); err != nil {
					return err
				}
			}
		}
		if err == nil {
			err = c.writer.flushChunk()
		}
		if err != nil {
			return err
		}
	}
	return c.commitStep(spaceCount)
}

// writeRange rewrites the base range that begins at start, and returns its end.
func (c *checkpointWriter) writeRange(space kv.Space, start []byte) (end []byte, err error) {
	view := *c.generation.view.Load()
	defer view.Release()
	view.layers = view.layers[view.countLayersAfter(c.mark.position.Sequence):]
	source := view.base.spaces[space][findRange(view.base.spaces[space], start)]
	if c.canReuseChunk(&view, space, &source) {
		c.chunks[space] = append(c.chunks[space], source.chunk)
		return source.keys.End, view.Err()
	}
	requestCutoff := view.getRequestCutoff(c.mark.blockTime)
	for item := range view.Scan(space, source.keys) {
		if space == requestSpace && item.ExpiresAt < requestCutoff && !c.mark.isLocal {
			continue
		}
		if err := c.writer.addItem(space, &item); err != nil {
			return nil, err
		}
	}
	return source.keys.End, view.Err()
}

// canReuseChunk reports whether rewriting source would reproduce its chunk.
func (c *checkpointWriter) canReuseChunk(view *View, space kv.Space, source *shard) bool {
	if source.chunk == nil || source.isClipped || c.writer.pending.ItemCount > 0 || space == requestSpace {
		return false
	}
	return !slices.ContainsFunc(view.layers[:view.countLayersAfter(source.sequence)], func(layer viewLayer) bool {
		return layer.MayChange(space, source.keys)
	})
}

// commitStep switches to a base that has the chunks written so far. The spaces
// before partialSpace are complete; spaceCount completes the checkpoint.
func (c *checkpointWriter) commitStep(partialSpace kv.Space) error {
	s, g := c.store, c.generation
	err := s.changeFiles(g, func() error {
		next := g.catalog
		next.base = c.buildBase(*g.base, partialSpace)
		if partialSpace == spaceCount {
			manifest := &Manifest{Position: c.mark.position, Time: c.mark.blockTime}
			for file := range next.base.scanChunks() {
				manifest.Chunks = append(manifest.Chunks, file.info)
			}
			next.checkpoints = s.selectCheckpoints(append(slices.Clip(next.checkpoints), manifest), manifest.Time)
		}
		if g.base.newest != c.mark.position && time.Since(c.mark.appliedAt) < retainedViewIdleTimeout {
			s.history.retainView(g.view.Load(), kv.Range{}, c.mark.appliedAt)
		}
		// A failed write may still have replaced the catalog.
		c.hasOrphans = false
		return s.replaceCatalog(g, next)
	})
	c.uncommittedSize = 0
	reclaimMappings(g.view.Load().base.size)
	return err
}

func (c *checkpointWriter) buildBase(next base, partialSpace kv.Space) *base {
	sequence := c.mark.position.Sequence
	for space := range partialSpace {
		next.spaces[space] = buildRanges(c.chunks[space], sequence)
	}
	if partialSpace == spaceCount {
		next.oldest, next.oldestTime = c.mark.position, c.mark.blockTime
	} else if written := c.chunks[partialSpace]; len(written) > 0 {
		old, boundary := next.spaces[partialSpace], kv.KeyRange(written[len(written)-1].info.LastKey).End
		ranges := append(buildRanges(written, sequence), old[findRange(old, boundary):]...)
		lastNew, firstOld := &ranges[len(written)-1], &ranges[len(written)]
		firstOld.isClipped = firstOld.isClipped || !slices.Equal(firstOld.keys.Start, boundary)
		lastNew.keys.End, firstOld.keys.Start = boundary, boundary
		next.spaces[partialSpace] = ranges
	}
	next.newest = c.mark.position
	next.computeTotals()
	return &next
}

// changeFiles calls change while holding filesMutex, unless g was closed.
func (s *Store) changeFiles(g *generation, change func() error) error {
	s.filesMutex.Lock()
	defer s.filesMutex.Unlock()
	if g.isClosed() {
		return ErrClosed
	}
	return change()
}

// replaceCatalog makes next durable, publishes it, and removes the files that it
// made obsolete. The caller holds filesMutex.
func (s *Store) replaceCatalog(g *generation, next catalog) error {
	if err := s.disk.writeCatalog(next); err != nil {
		return err
	}
	s.applyMutex.Lock()
	g.base, g.checkpoints = next.base, next.checkpoints
	g.layers = slices.DeleteFunc(g.layers, func(layer stackedLayer) bool {
		return layer.firstSequence <= g.base.oldest.Sequence
	})
	obsoletePaths := g.frames.detachFiles(g.base.oldest.Sequence)
	for _, certificate := range g.certificates {
		g.checkCertificate(certificate)
	}
	g.publishView()
	s.applyMutex.Unlock()

	g.liveChunks.Store(new(next.listLiveChunks(s.options.Voter)))
	err := s.removeDeadChunks(g)
	for _, path := range obsoletePaths {
		err = errors.Join(err, s.disk.removeAll(path))
	}
	return err
}

// removeDeadChunks must not run while a checkpoint has uncommitted chunks.
func (s *Store) removeDeadChunks(g *generation) error {
	return s.disk.removeChunksExcept(s.disk.getChunkDirectory(g.number), *g.liveChunks.Load())
}
