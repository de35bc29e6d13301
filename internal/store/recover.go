package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"

	"github.com/hulvane/epilog/internal/base/fsutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/blocklog"
	"github.com/hulvane/epilog/internal/store/delta"
	"github.com/hulvane/epilog/internal/store/format1"
	"github.com/hulvane/epilog/internal/store/mapped"
	"github.com/hulvane/epilog/internal/store/watch"
)

// BlockSource supplies consecutive blocks, as blocklog.Log does.
type BlockSource interface {
	ReadBlocks(from uint64, maxBytes int) ([]*block.Block, error)
}

// recoverGeneration loads the generation that the catalog names, up to the last
// intact block, and removes the files that a crash left behind.
func (s *Store) recoverGeneration() (*generation, error) {
	files, err := s.loadCatalog()
	if err != nil {
		return nil, err
	}
	g, err := s.openGeneration(files)
	if err != nil {
		return nil, err
	}
	// A crash may have come between the catalog's rename and the sync of its directory.
	if err = fsutil.SyncDirectory(s.disk.root); err == nil {
		err = errors.Join(s.disk.removeObsoleteFiles(files.number), s.disk.removeUnlistedFiles(files))
	}
	if err == nil {
		err = g.recoverChanges()
	}
	if err != nil {
		return nil, errors.Join(err, g.close())
	}
	if discarded := g.log.DiscardedBytes(); discarded > 0 {
		s.options.Logger.Warn("discarded the log after a torn or damaged block", "bytes", discarded, "head",
			g.head.Sequence)
	}
	g.publishView()
	return g, nil
}

// loadCatalog reads the catalog, or migrates an older one. If it is missing or corrupt,
// no other file can be interpreted, so the store starts empty.
func (s *Store) loadCatalog() (files catalog, err error) {
	version, payload, err := readEnvelope(s.disk.getPath(catalogName))
	isNew := errors.Is(err, os.ErrNotExist)
	switch {
	case err != nil:
	case version == format1.Version:
		files, err = s.migrateStore(payload)
	default:
		files, err = s.disk.readCatalog(payload)
	}
	if !isLost(err) {
		return files, err
	}
	if !isNew {
		s.options.Logger.Error("store catalog is damaged; starting empty", "error", err)
	}
	if err := s.disk.prepareEmptyRoot(); err != nil {
		return files, err
	}
	return s.disk.writeFirstCatalog(firstGeneration, &Manifest{Position: block.Origin})
}

func (d disk) prepareEmptyRoot() error {
	if err := d.makeDirectory(d.root); err != nil {
		return err
	}
	return d.removeObsoleteFiles(0)
}

// removeObsoleteFiles removes temporary files and every generation but keptGeneration.
func (d disk) removeObsoleteFiles(keptGeneration uint64) error {
	return d.removeEntries(d.root, func(path string) bool {
		name := filepath.Base(path)
		return name == replayName || strings.HasPrefix(name, "."+catalogName) ||
			strings.HasPrefix(name, generationPrefix) && path != d.getGenerationPath(keptGeneration, "")
	})
}

// newGeneration returns a generation at its newest checkpoint, without a log.
func (s *Store) newGeneration(files catalog, deltaDirectory string, requests *requestIndex) (*generation, error) {
	manifest := files.getNewestCheckpoint()
	g := &generation{
		catalog: files, base: newBase(manifest), head: manifest.Position, headTime: manifest.Time, requests: requests,
		certificates: files.earlierCertificates, markApplied: s.markApplied,
		stagings: map[uint64]*staging{},
		values: delta.Heap{
			MemoryLimit: cmp.Or(s.options.ValueMemoryLimit, defaultValueMemoryLimit), Directory: deltaDirectory,
			RunWrite: s.disk.runWrite,
		},
		health: &health{logger: s.options.Logger}, closed: make(chan struct{}),
		minMemoryLimit:    cmp.Or(s.options.minMemoryLimit, defaultMinMemoryLimit),
		minStackedOpCount: cmp.Or(s.options.minStackedOpCount, defaultMinStackedOpCount),
	}
	g.hub, g.readHealth = watch.NewHub(watchedLog{g}), g.health.newChild(s.options.Logger)
	// The files of an earlier run are of no use.
	if err := errors.Join(s.disk.removeAll(deltaDirectory), s.disk.makeDirectory(deltaDirectory)); err != nil {
		return nil, err
	}
	if err := g.base.openChunks(s.disk.getChunkDirectory(files.number), nil, g.readHealth); err != nil {
		return nil, err
	}
	g.liveChunks.Store(new(listChunks(files.checkpoints...)))
	g.publishView()
	g.health.reportDamage(mapped.Guard(g.indexPrivateSpaces))
	g.isTableChanged = g.view.Load().hasOutdatedTable()
	return g, nil
}

// openGeneration is newGeneration with the generation's own directories and log.
func (s *Store) openGeneration(files catalog) (*generation, error) {
	var requests *requestIndex
	if s.options.Voter {
		requests = newRequestIndex()
	}
	if err := s.disk.makeDirectory(s.disk.getChunkDirectory(files.number)); err != nil {
		return nil, err
	}
	g, err := s.newGeneration(files, s.disk.getGenerationPath(files.number, "delta"), requests)
	if err == nil {
		g.log, err = blocklog.Open(s.disk.getGenerationPath(files.number, logName))
	}
	return g, err
}

// indexPrivateSpaces indexes the stagings and request records of the base.
func (g *generation) indexPrivateSpaces() error {
	view := g.view.Load().isolate()
	for _, space := range []kv.Space{requestSpace, stagingSpace} {
		if space == requestSpace && g.requests == nil {
			continue
		}
		ranges := g.base.spaces[space]
		for item := range view.Scan(space, kv.Range{}) {
			region := ranges[findRange(ranges, item.Key)].getBaseChunk().region
			value := delta.StoredValue{Data: region.Data, Region: region}.Slice(item.Value)
			if err := g.indexPrivateItem(space, item.Key, value, item.ExpiresAt); err != nil {
				return err
			}
		}
	}
	return view.Err()
}

// recoverChanges applies the log after the base.
func (g *generation) recoverChanges() error {
	first, hasBlocks := g.log.First()
	last, _ := g.log.Last()
	if hasBlocks &&
		(first.History != g.head.History || first.Sequence > g.head.Sequence+1 || last.Sequence < g.head.Sequence) {
		if err := g.log.Reset(); err != nil {
			return err
		}
	}
	err := g.replayBlocks(context.Background(), g.log, math.MaxUint64)
	if errors.Is(err, ErrDiverged) && g.health.getError() != nil {
		return nil // A staging of the base is unreadable. The repair needs the rest of the log.
	}
	if errors.Is(err, blocklog.ErrCorrupt) || errors.Is(err, ErrDiverged) {
		err = g.log.TruncateAfter(g.head.Sequence)
	}
	if errors.Is(err, blocklog.ErrCorrupt) && g.head == g.base.position {
		err = g.log.Reset() // The base's own block is damaged too, so the log cannot end with it.
	}
	return err
}

// replayBlocks applies blocks from source until it has no more or the head has reached lastIndex.
func (g *generation) replayBlocks(ctx context.Context, source BlockSource, lastIndex uint64) error {
	const batchSize = 1 << 20
	for g.head.Index < lastIndex {
		if err := ctx.Err(); err != nil {
			return err
		}
		blocks, err := source.ReadBlocks(g.head.Sequence+1, batchSize)
		if err != nil || len(blocks) == 0 {
			return err
		}
		for _, next := range blocks {
			if !next.Follows(g.head) {
				return fmt.Errorf("replay block %d of history %d: %w", next.Sequence, next.History, ErrDiverged)
			}
			if err := g.applyBlock(next); err != nil {
				return fmt.Errorf("replay block %d: %w", next.Sequence, err)
			}
		}
	}
	return nil
}
