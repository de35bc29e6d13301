package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"github.com/hulvane/epilog/internal/base/fsutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/blocklog"
	"github.com/hulvane/epilog/internal/store/checkpoint"
	"github.com/hulvane/epilog/internal/store/delta"
	"github.com/hulvane/epilog/internal/store/format1"
	"github.com/hulvane/epilog/internal/store/mapped"
	"github.com/hulvane/epilog/internal/store/overlay"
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
	g, err := s.loadGeneration(files)
	if isReadFailure(err) && !files.isProvisional {
		return s.loadGeneration(s.buildProvisionalCatalog(files.number, err))
	}
	return g, err
}

func (s *Store) loadGeneration(files catalog) (*generation, error) {
	g, err := s.openGeneration(files)
	if err != nil {
		return nil, err
	}
	g.shouldEndReplay = func(next *block.Block) bool {
		return g.head.Compare(s.options.HeldPosition) >= 0 && g.stopReplayIfMemoryFull(next)
	}
	defer func() { g.shouldEndReplay = nil }()
	if files.manifestReadError != nil {
		err := g.replayBlocks(context.Background(), g.log, math.MaxUint64)
		if err != nil || g.checkUnreadManifests() != nil {
			return nil, errors.Join(files.manifestReadError, err, g.close())
		}
		// A failed write is harmless, as in loadCatalog.
		s.options.Logger.Warn("the log has replaced an unreadable manifest",
			"error", errors.Join(files.manifestReadError, s.disk.writeCatalog(files)))
	}
	// A crash may have come between the catalog's rename and the sync of its directory.
	if err = fsutil.SyncDirectory(s.disk.root); err == nil && !files.isProvisional {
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

// loadCatalog reads the catalog, or migrates an older one. If it is damaged, the store continues from
// its manifests, or else starts empty beside the old files, which may be the only copy.
func (s *Store) loadCatalog() (files catalog, err error) {
	if err := s.disk.makeDirectory(s.disk.root); err != nil {
		return files, err
	}
	files, damage := s.readCatalogFile()
	if !isDamage(damage) || errors.Is(damage, errVoterMigration) {
		return files, damage
	}
	files, err = s.disk.inferCatalog()
	switch {
	case err != nil:
		return files, err
	case files.number == 0:
		return s.disk.writeFirstCatalog(firstGeneration, checkpoint.NewOriginManifest())
	case files.checkpoints == nil && isReadFailure(damage) && s.isUnmigratedVoter(files.number):
		return files, damage // Only a start can migrate, so the caller must repeat it.
	case files.checkpoints == nil:
		return s.buildProvisionalCatalog(files.number, cmp.Or(files.manifestReadError, damage)), nil
	}
	// Without a catalog, a crash during the next rebuild would leave several generations. A full disk
	// must not fail the start, and the next checkpoint writes the catalog again.
	if files.manifestReadError == nil { // Otherwise loadGeneration decides whether to omit that manifest.
		damage = errors.Join(damage, s.disk.writeCatalog(files))
	}
	s.options.Logger.Warn("store catalog is damaged; continuing from its manifests", "error", damage)
	return files, nil
}

func (s *Store) readCatalogFile() (catalog, error) {
	switch version, payload, err := readEnvelope(s.disk.getPath(catalogName)); {
	case err != nil:
		return catalog{}, err
	case version == format1.Version:
		return s.migrateStore(payload)
	default:
		return s.disk.readCatalog(payload)
	}
}

// inferCatalog returns the number of the newest generation, or 0 if there is none. It adds
// the intact manifests only of a single generation: of several, any may be incomplete.
func (d disk) inferCatalog() (files catalog, err error) {
	generations, err := d.listGenerations()
	if err != nil || len(generations) == 0 {
		return files, err
	}
	files.number = slices.Max(slices.Collect(maps.Keys(generations)))
	if len(generations) == 1 {
		if files, err = d.readManifests(files, generations[files.number]); !isDamage(err) {
			return files, err
		}
	}
	return files, nil
}

// listGenerations returns the hashes of the manifests of each generation that has a manifest or a chunk.
func (d disk) listGenerations() (map[uint64][]block.Hash, error) {
	generations := map[uint64][]block.Hash{}
	return generations, fs.WalkDir(os.DirFS(d.root), ".", func(path string, entry fs.DirEntry, err error) error {
		if isRetainedDirectory(path, entry) || path == fsutil.RecoveryDirectoryName && entry.IsDir() {
			return fs.SkipDir
		}
		var number uint64
		var name string
		var hash []byte
		_, _ = fmt.Sscanf(path, generationPrefix+"%d/%s", &number, &name) // Other paths leave name empty.
		if _, _ = fmt.Sscanf(name, manifestsName+"/%x", &hash); len(hash) == len(block.Hash{}) {
			generations[number] = append(generations[number], block.Hash(hash))
		} else if strings.HasPrefix(name, chunksName+"/") {
			generations[number] = nil // The walk reaches the manifests after the chunks.
		}
		return err
	})
}

// removeGenerationsBefore removes a replaced generation, and those that loadCatalog has kept.
func (d disk) removeGenerationsBefore(firstKept uint64) error {
	return d.visitGenerationsBefore(firstKept, d.removeGeneration)
}

// removeObsoleteFiles removes temporary files and every generation but keptGeneration.
func (d disk) removeObsoleteFiles(keptGeneration uint64) error {
	err := d.visitGenerationsBefore(math.MaxUint64, func(number uint64) error {
		if number == keptGeneration {
			return nil
		}
		return d.removeGeneration(number)
	})
	return errors.Join(err, d.removeEntries(d.root, func(path string) bool {
		name := filepath.Base(path)
		return name == replayName || name == importName || strings.HasPrefix(name, "."+catalogName)
	}))
}

// newGeneration returns a generation at its newest checkpoint, without a log. It shares the mappings
// of opened, and reports damage to logger. Both may be nil.
func (s *Store) newGeneration(
	files catalog, opened map[block.Hash]*checkpoint.File, deltaDirectory string, requests *requestIndex,
	logger *slog.Logger,
) (*generation, error) {
	manifest := files.getNewestCheckpoint()
	g := &generation{
		catalog: files, base: checkpoint.NewBase(manifest), head: manifest.Position, headStamp: manifest.Stamp,
		requests: requests, overlays: &overlay.Cache{FirstIndex: manifest.Position.Index},
		certificates: files.earlierCertificates, markApplied: s.markApplied,
		stagings: map[uint64]*staging{}, afterChanges: s.options.afterChanges,
		values: delta.Heap{Directory: deltaDirectory, RunWrite: s.disk.runWrite},
		health: &health{logger: logger}, closed: make(chan struct{}),
		minStackedOpCount: cmp.Or(s.options.minStackedOpCount, defaultMinStackedOpCount),
	}
	g.setMemoryLimits(s.getMemoryOptions())
	g.replaySlots = make(chan struct{}, max(runtime.GOMAXPROCS(0), 4))
	g.hub, g.readHealth = watch.NewHub(watchedLog{g}), g.health.newChild(logger)
	// The files of an earlier run are of no use.
	if err := errors.Join(s.disk.removeAll(deltaDirectory), s.disk.makeDirectory(deltaDirectory)); err != nil {
		return nil, err
	}
	if err := openBase(g.base, s.disk.getChunkDirectory(files.number), opened, g.readHealth); err != nil {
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
	for _, name := range []string{chunksName, manifestsName} {
		if err := s.disk.makeDirectory(s.disk.getGenerationPath(files.number, name)); err != nil {
			return nil, err
		}
	}
	g, err := s.newGeneration(files, nil, s.disk.getGenerationPath(files.number, deltaName), requests,
		s.options.Logger)
	if err == nil {
		g.log, err = s.disk.openLog(files)
	}
	return g, err
}

func (d disk) openLog(files catalog) (*blocklog.Log, error) {
	return blocklog.OpenAfter(d.getGenerationPath(files.number, logName), files.getNewestCheckpoint().Position.Sequence)
}

// indexPrivateSpaces indexes the stagings and request records of the base.
func (g *generation) indexPrivateSpaces() error {
	view := g.view.Load().isolate()
	for _, space := range []kv.Space{requestSpace, stagingSpace} {
		if space == requestSpace && g.requests == nil {
			continue
		}
		ranges := g.base.Spaces[space]
		for item := range view.Scan(space, kv.Range{}) {
			region := ranges[checkpoint.FindShard(ranges, item.Key)].GetBaseChunk().Region
			value := delta.StoredValue{Data: region.Data, Region: region}.Slice(item.Value)
			if err := g.indexPrivateItem(space, item.Key, value, item.ElapsedDeadline); err != nil {
				return err
			}
			g.limitStagingMemory()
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
	if errors.Is(err, ErrApplyPanic) {
		return nil // The rest of the log stays for a binary that can apply it.
	}
	if errors.Is(err, ErrDiverged) && g.health.getError() != nil {
		return nil // A staging of the base is unreadable. The repair needs the rest of the log.
	}
	if errors.Is(err, blocklog.ErrCorrupt) || errors.Is(err, ErrDiverged) {
		err = g.log.TruncateAfter(g.head.Sequence)
	}
	if errors.Is(err, blocklog.ErrCorrupt) && g.head == g.base.Position {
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
			if g.shouldEndReplay != nil && g.shouldEndReplay(next) {
				return nil
			}
			if err := g.applyBlock(next); err != nil {
				return fmt.Errorf("replay block %d: %w", next.Sequence, err)
			}
		}
	}
	return nil
}
