package store

import (
	"context"
	"errors"
	"io/fs"
	"os"

	"github.com/hulvane/epilog/internal/base/fsutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/store/checkpoint"
	"github.com/hulvane/epilog/internal/store/format1"
)

// buildProvisionalCatalog returns an empty generation after the unreadable one, keptNumber.
func (s *Store) buildProvisionalCatalog(keptNumber uint64, damage error) catalog {
	s.options.Logger.Error("store is damaged; starting empty, and keeping its files until they are readable again "+
		"or peers have replaced them", "error", damage)
	if isReadFailure(damage) {
		s.startReadError = damage
	}
	return catalog{
		number: keptNumber + 1, checkpoints: []*Manifest{checkpoint.NewOriginManifest()}, isProvisional: true,
	}
}

// GetStartReadError returns the I/O error for which the store has started empty, or nil.
func (s *Store) GetStartReadError() error { return s.startReadError }

// isReadFailure reports whether err is an I/O error while reading, which an empty store avoids.
func isReadFailure(err error) bool {
	failure, found := errors.AsType[*fs.PathError](err)
	return found && (failure.Op == "read" || failure.Op == "open") && fsutil.IsIOError(failure)
}

// isUncommitted reports whether g is provisional, and the catalog file does not name it yet.
func (g *generation) isUncommitted() bool {
	return g.isProvisional && g.view.Load().base.Position == block.Origin
}

// IsProvisional reports whether the store has started empty beside unreadable files, and has yet to
// resume those or to install a checkpoint.
func (s *Store) IsProvisional() bool { return s.generation.Load().isUncommitted() }

// resumeKeptGeneration replaces provisional by the generation that the start could not read,
// rolled forward with the logs of both.
func (s *Store) resumeKeptGeneration(ctx context.Context, provisional *generation) error {
	s.rebuildMutex.Lock()
	defer s.rebuildMutex.Unlock()
	if s.generation.Load() != provisional || !provisional.isUncommitted() {
		return nil
	}
	if err := s.removeNextGeneration(provisional); err != nil { // The catalog may name a failed attempt.
		return err
	}
	kept, err := s.readKeptCatalog()
	if err != nil {
		return err
	}
	if err = s.resumeGeneration(ctx, s.disk, kept); err == nil {
		_ = s.disk.removeAll(s.disk.getRetainedDisk(kept.number).root) // Otherwise Run removes it.
	}
	return err
}

// resumeGeneration switches to a copy of the generation in source that kept describes. The caller holds rebuildMutex.
func (s *Store) resumeGeneration(ctx context.Context, source disk, kept catalog) error {
	log, err := source.openLog(kept)
	if err != nil {
		return err
	}
	resumed := catalog{
		checkpoints:       []*Manifest{kept.getNewestCheckpoint()},
		manifestReadError: kept.manifestReadError, unreadManifests: kept.unreadManifests,
	}
	err = s.replaceGeneration(ctx, resumed, source.getChunkDirectory(kept.number), log)
	if err == nil {
		s.options.Logger.Info("the kept files of the store are readable again", "index", s.Head().Index)
	}
	return errors.Join(err, log.Close())
}

// readKeptCatalog is loadCatalog without any change to the files, and so without a migration.
func (s *Store) readKeptCatalog() (kept catalog, err error) {
	version, payload, err := readEnvelope(s.disk.getPath(catalogName))
	if err == nil && version == format1.Version {
		return kept, ErrUnknownVersion
	} else if err == nil {
		kept, err = s.disk.readCatalog(payload)
	}
	if isDamage(err) {
		if kept, _ = s.disk.inferCatalog(); kept.checkpoints != nil {
			return kept, nil
		}
	}
	return kept, err
}

// linkKeptCatalog gives the catalog a second name, which works even if the file is unreadable.
// If the link fails, it copies the file.
func (d disk) linkKeptCatalog() error {
	keptPath := d.getPath(keptCatalogName)
	if err := d.removeAll(keptPath); err != nil {
		return err
	}
	err := d.runWrite(func() error { return os.Link(d.getPath(catalogName), keptPath) })
	if err == nil {
		return nil
	}
	content, readErr := fsutil.ReadOptionalFile(d.getPath(catalogName))
	if readErr != nil {
		return errors.Join(err, readErr)
	}
	return d.writeFile(keptPath, content) // Recovery treats an empty catalog as a missing one.
}

// restoreKeptCatalog durably restores the catalog that linkKeptCatalog has linked.
func (d disk) restoreKeptCatalog() error {
	err := d.runWrite(func() error { return os.Rename(d.getPath(keptCatalogName), d.getPath(catalogName)) })
	if err != nil && !errors.Is(err, fs.ErrNotExist) { // An earlier call may have failed after the rename.
		return err
	}
	return d.syncRoot()
}
