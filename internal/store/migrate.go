package store

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/store/blocklog"
	"github.com/hulvane/epilog/internal/store/format1"
)

// errVoterMigration marks damage that must fail the start.
var errVoterMigration = errors.New("migrate the store")

// isUnmigratedVoter reports whether this is a voter whose generation has the layout of format 1, without manifests.
// After an I/O error, it may have.
func (s *Store) isUnmigratedVoter(generation uint64) bool {
	_, err := os.Stat(s.disk.getGenerationPath(generation, manifestsName))
	return s.options.Voter && err != nil
}

// migrateStore converts a store of format 1, whose catalog is in reader, and keeps its log.
//
// It writes the full checkpoint of the old base's position. Every mark in a log of
// format 1 is a full checkpoint too, so nodes that migrate from different positions
// have the same manifest at the last of those marks, and at every later one.
//
// The old catalog and chunks stay until the new catalog replaces them, so a crash only
// repeats the work.
func (s *Store) migrateStore(reader *wire.Reader) (catalog, error) {
	old, err := format1.ReadCatalog(reader)
	if err != nil {
		return catalog{}, err
	}
	startedAt := time.Now()
	s.options.Logger.Info("migrating the store", "from_version", format1.Version, "to_version", block.Format2)
	// These are a cache of the log and a download that starts again. The new chunks need their space.
	err = errors.Join(s.disk.removeAll(s.disk.getGenerationPath(old.Generation, "delta")),
		s.disk.removeAll(s.disk.getPath(installName)), s.disk.makeDirectory(s.disk.getChunkDirectory(old.Generation)))
	if err != nil {
		return catalog{}, s.wrapMigrationError(err)
	}
	manifest, err := s.convertChunks(old)
	if err == nil && old.Oldest != old.Newest {
		manifest, err = s.alignRanges(old, manifest)
	}
	if isDamage(err) && s.options.Voter {
		// Unlike a replica, a voter may hold the only copy, so it must not start empty.
		return catalog{}, fmt.Errorf("%w: %w; let the release that wrote it repair it, "+
			"or restore a backup, or empty the data directory if a majority of voters is intact",
			errVoterMigration, err)
	}
	if err != nil {
		return catalog{}, s.wrapMigrationError(err)
	}
	files, err := s.disk.writeFirstCatalog(old.Generation, manifest)
	if err != nil {
		return files, s.wrapMigrationError(err)
	}
	s.options.Logger.Info("migrated the store", "bytes", manifest.Size(), "duration", time.Since(startedAt))
	return files, nil
}

// wrapMigrationError makes err fail a voter's start: a provisional store cannot resume files of format 1.
func (s *Store) wrapMigrationError(err error) error {
	if s.options.Voter {
		return fmt.Errorf("%w: %w", errVoterMigration, err)
	}
	return fmt.Errorf("migrate the store: %w", err)
}

// convertChunks writes the items of every old range in format 2.
func (s *Store) convertChunks(old *format1.Catalog) (*Manifest, error) {
	stamp := block.NewFormat2Stamp(old.OldestTime)
	writer := newChunkWriter(s.disk, old.Generation, old.Oldest, stamp, s.options.layout)
	for _, source := range old.Ranges {
		err := source.VisitItems(writer.directory, func(item *kv.Item) error {
			return writer.AddItem(source.Space, item)
		})
		if err != nil {
			return nil, err
		}
	}
	return writer.finish()
}

// alignRanges rolls each range of converted forward from its own checkpoint, and writes the state at old.Newest.
func (s *Store) alignRanges(old *format1.Catalog, converted *Manifest) (aligned *Manifest, err error) {
	log, err := blocklog.Open(s.disk.getGenerationPath(old.Generation, logName))
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, log.Close()) }()
	g, err := s.newGeneration(catalog{number: old.Generation, checkpoints: []*Manifest{converted}}, nil,
		s.disk.getPath(replayName), nil, s.options.Logger)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, g.close()) }()
	for g.head.Sequence < old.Newest.Sequence {
		blocks, err := log.ReadBlocks(g.head.Sequence+1, 1)
		isAbsent := errors.Is(err, ErrCompacted) || errors.Is(err, blocklog.ErrCorrupt)
		if isAbsent || err == nil && (len(blocks) == 0 || !blocks[0].Follows(g.head)) {
			err = fmt.Errorf("the log lacks block %d, before checkpoint %d: %w", g.head.Sequence+1,
				old.Newest.Sequence, ErrCorrupt)
		}
		if err == nil {
			err = g.applyBlock(blocks[0])
		}
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(old.Ranges, func(r format1.Range) bool { return r.Sequence == g.head.Sequence }) {
			g.activeLayer = nil
		}
	}
	g.publishView()
	view := g.view.Load()
	defer view.Release()
	writer := newChunkWriter(s.disk, old.Generation, g.head, g.headStamp, s.options.layout)
	requestCutoff := view.getRequestCutoff(g.headStamp.Elapsed)
	for _, source := range old.Ranges {
		partial := *view
		partial.layers = view.layers[:view.countLayersAfter(source.Sequence)]
		err := partial.Guard(func() error {
			return writer.AddRange(checkpointState{View: &partial}, source.Space, source.Keys, requestCutoff)
		})
		if err != nil {
			return nil, err
		}
	}
	return writer.finish()
}
