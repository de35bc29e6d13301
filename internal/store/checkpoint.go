package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/store/checkpoint"
)

// checkpointMark is a block that asked for a checkpoint.
type checkpointMark struct {
	position  block.Position
	stamp     block.Stamp
	appliedAt time.Time
	isFull    bool // See block.Body.IsFullCheckpoint.
}

// pacer decides when and on which thread one worker of a checkpoint runs.
type pacer interface {
	runStep(step func())
	// restAfterWork is called within a step; see checkpoint.Pacer.
	restAfterWork(context.Context)
}

// jobPacer is a checkpoint.Pacer that ends the job with ctx, or when the generation is closed.
type jobPacer struct {
	ctx        context.Context
	generation *generation
	pacer      pacer
}

func (p jobPacer) RunStep(step func()) { p.pacer.runStep(step) }

func (p jobPacer) RestAfterWork() error {
	p.pacer.restAfterWork(p.ctx)
	if p.generation.isClosed() {
		return ErrClosed
	}
	return p.ctx.Err()
}

// pendingCheckpoint is one attempt to write the oldest pending checkpoint.
type pendingCheckpoint struct {
	generation *generation
	mark       checkpointMark
	// view is the state at mark.
	view   View
	writer *chunkWriter
	isCopy bool
}

// startCheckpoint returns nil if no checkpoint is pending.
func (s *Store) startCheckpoint() *pendingCheckpoint {
	g := s.lockGeneration()
	marks, view := slices.Clone(g.marks), *g.view.Load()
	s.applyMutex.Unlock()
	if len(marks) == 0 {
		return nil
	}
	mark := marks[0]
	view.layers = view.layers[view.countLayersAfter(mark.position.Sequence):]
	c := newChunkWriter(s.disk, g.number, mark.position, mark.stamp, s.options.layout)
	c.durable, c.manifest.Scope = *g.liveChunks.Load(), view.GetScope()
	return &pendingCheckpoint{generation: g, mark: mark, view: view, writer: c}
}

// writeCheckpoint writes the oldest pending checkpoint, if there is one, with one worker for each of pacers.
func (s *Store) writeCheckpoint(ctx context.Context, pacers ...pacer) error {
	p := s.startCheckpoint()
	if p == nil {
		return nil
	}
	var isMemoryShort bool
	err := s.completeCheckpoint(p, pacers[0].runStep, func() error {
		err := p.writer.runJob(s.newCheckpointJob(ctx, p.generation, &p.view, p.mark, pacers))
		if errors.Is(err, ErrCorrupt) { // Patches and compactions also read chunks without the view.
			p.view.health.reportDamage(err)
		}
		isMemoryShort = s.lockGeneration().isVoterMemoryShort()
		s.applyMutex.Unlock()
		return err
	})
	p.generation.recordCheckpointResult(err)
	if err != nil {
		return fmt.Errorf("write checkpoint %d: %w", p.mark.position.Sequence, err)
	}
	if isMemoryShort { // The next large transaction needs the memory of these layers, which past states would keep.
		s.unmapRemovedFiles()
	}
	return nil
}

// completeCheckpoint commits the chunks that writeChunks passes to p.writer, or else removes them.
func (s *Store) completeCheckpoint(p *pendingCheckpoint, runStep func(step func()), writeChunks func() error) error {
	defer p.view.Release()
	startedAt, g, c := time.Now(), p.generation, p.writer
	s.runningCheckpoint.Store(&checkpointProgress{base: p.view.base.Manifest, writer: c})
	defer s.runningCheckpoint.Store(nil)
	var nextBase *checkpoint.Base
	err := syncutil.CatchPanic(func() (err error) {
		nextBase, err = p.writeFiles(runStep, writeChunks)
		return err
	})
	if err == nil {
		err = s.changeFiles(g, func() error { return s.commitCheckpoint(g, p.mark, nextBase) })
	}
	if err != nil {
		// On a full disk, Apply needs the space of the new chunks.
		return errors.Join(err, s.changeFiles(g, func() error { return s.removeUncommittedFiles(g) }))
	}
	s.checkpointsWritten.Add(1)
	s.checkpointBytes.Add(uint64(c.unsynced.sumSizes()))
	s.checkpointDuration.Store(int64(time.Since(startedAt)))
	s.options.Logger.Info("wrote checkpoint", "sequence", p.mark.position.Sequence, "index", p.mark.position.Index,
		"bytes", nextBase.Size, "written_bytes", c.unsynced.sumSizes(), "duration", time.Since(startedAt),
		"copied", p.isCopy)
	return nil
}

// writeFiles makes everything durable but the catalog, and returns the opened base.
func (p *pendingCheckpoint) writeFiles(runStep func(step func()), writeChunks func() error) (*checkpoint.Base, error) {
	g, view, w := p.generation, &p.view, p.writer
	// Watches and peers need the log that leads up to a checkpoint.
	if err := g.syncLog(); err != nil {
		return nil, err
	}
	if err := writeChunks(); err != nil {
		return nil, err
	}
	manifest, err := w.finish()
	if err != nil {
		return nil, err
	}
	next := checkpoint.NewBase(manifest)
	runStep(func() { err = openBase(next, w.directory, view.base.IndexFiles(), view.health) })
	if err != nil {
		return nil, err
	}
	return next, w.disk.writeManifest(g.number, manifest)
}

// commitCheckpoint switches to nextBase. The caller holds filesMutex.
func (s *Store) commitCheckpoint(g *generation, mark checkpointMark, nextBase *checkpoint.Base) error {
	if g.isSuperseded.Load() {
		return errSuperseded
	}
	manifest, previous, certificates := nextBase.Manifest, g.view.Load(), s.getCertificates()
	next := catalog{number: g.number}
	next.checkpoints = s.selectCheckpoints(append(slices.Clip(g.checkpoints), manifest), manifest.Elapsed)
	next.earlierCertificates = slices.DeleteFunc(slices.Clone(certificates), func(logged loggedCertificate) bool {
		return logged.blockSequence > mark.position.Sequence || logged.Sequence < next.checkpoints[0].Position.Sequence
	})
	if time.Since(mark.appliedAt) < retainedViewIdleTimeout {
		stats := s.Stats()
		s.history.retainCheckpointView(previous, max(stats.DeltaBytes, stats.DeltaMemoryBytes), mark.appliedAt)
	}
	err := s.replaceCatalog(g, next, nextBase)
	if err == nil {
		deactivateReplacedChunks(previous.base, nextBase)
	}
	return err
}
