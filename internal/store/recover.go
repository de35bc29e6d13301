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

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/blocklog"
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
	err = errors.Join(s.disk.removeObsoleteFiles(files.number), s.removeDeadChunks(g))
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

// loadCatalog reads the catalog. If it is missing or damaged, no other file can
// be interpreted, so the store starts empty.
func (s *Store) loadCatalog() (files catalog, err error) {
	encoded, err := os.ReadFile(s.disk.getPath(catalogName))
	if err == nil {
		files, err = decodeCatalog(encoded)
	}
	if !isDamage(err) {
		return files, err
	}
	if !errors.Is(err, os.ErrNotExist) {
		s.options.Logger.Error("store catalog is damaged; starting empty", "error", err)
	}
	if err := s.disk.prepareEmptyRoot(); err != nil {
		return files, err
	}
	files = newCatalog(&Manifest{Position: block.Origin})
	return files, s.disk.writeCatalog(files)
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

// newGeneration returns a generation at the oldest position of its base, without a log.
func (s *Store) newGeneration(files catalog, deltaDirectory string, requests *requestIndex) (*generation, error) {
	g := &generation{
		catalog: files, head: files.base.oldest, headTime: files.base.oldestTime, requests: requests,
		frames: frameLog{disk: s.disk, directory: deltaDirectory}, stagings: map[uint64]*staging{},
		health: &health{logger: s.options.Logger}, closed: make(chan struct{}),
		minStackedOpCount: cmp.Or(s.options.minStackedOpCount, defaultMinStackedOpCount),
	}
	g.hub = watch.NewHub(watchedLog{g})
	if err := s.disk.makeDirectory(deltaDirectory); err != nil {
		return nil, err
	}
	if err := g.base.openChunks(s.disk.getChunkDirectory(files.number), g.health); err != nil {
		return nil, err
	}
	g.liveChunks.Store(new(files.listLiveChunks(s.options.Voter)))
	g.publishView()
	g.health.reportDamage(mapped.Guard(g.indexPrivateSpaces))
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
		g.log, err = blocklog.Open(s.disk.getGenerationPath(files.number, "log"))
	}
	return g, err
}

// indexPrivateSpaces indexes the stagings and request records of the base.
func (g *generation) indexPrivateSpaces() error {
	for _, space := range []kv.Space{requestSpace, stagingSpace} {
		if space == requestSpace && g.requests == nil {
			continue
		}
		ranges := g.base.spaces[space]
		for item := range g.view.Load().Scan(space, kv.Range{}) {
			region := ranges[findRange(ranges, item.Key)].chunk.region
			value := storedBytes{data: region.Data, file: region}.locate(item.Value)
			if err := g.indexPrivateItem(space, item.Key, value, item.ExpiresAt); err != nil {
				return err
			}
		}
	}
	return nil
}

// recoverChanges applies the log after the base: from the delta files as far as
// they are intact, which avoids decompression and writes, then from the blocks.
func (g *generation) recoverChanges() error {
	first, hasBlocks := g.log.First()
	last, _ := g.log.Last()
	if hasBlocks &&
		(first.History != g.head.History || first.Sequence > g.head.Sequence+1 || last.Sequence < g.head.Sequence) {
		if err := g.log.Reset(); err != nil {
			return err
		}
		last = block.Header{}
	}
	g.recoverFrames(last.Sequence)
	if err := g.frames.removeUnrecoveredFiles(); err != nil {
		return err
	}
	err := g.replayBlocks(context.Background(), g.log, math.MaxUint64)
	if errors.Is(err, blocklog.ErrCorrupt) || errors.Is(err, ErrDiverged) {
		err = g.log.TruncateAfter(g.head.Sequence)
	}
	if g.head.Sequence < g.base.newest.Sequence {
		g.health.reportDamage(fmt.Errorf("log ends at block %d, before checkpoint %d", g.head.Sequence,
			g.base.newest.Sequence))
	}
	return err
}

// recoverFrames applies the frames on disk that follow the head, up to lastSequence.
func (g *generation) recoverFrames(lastSequence uint64) {
	accept := func(stored storedBytes) bool {
		if g.frame.decode(stored.data) != nil || g.frame.previousHash != g.head.Hash ||
			g.frame.position.Sequence > lastSequence {
			return false
		}
		g.applyFrame(stored)
		return true
	}
	for g.head.Sequence < lastSequence {
		if !g.frames.recoverFile(g.head.Sequence+1, accept) {
			break
		}
	}
	g.frame = frame{}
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
			if !next.Follows(g.head) || next.Sequence == g.base.newest.Sequence && next.Position() != g.base.newest {
				return fmt.Errorf("replay block %d of history %d: %w", next.Sequence, next.History, ErrDiverged)
			}
			if err := g.applyBlock(next); err != nil {
				return fmt.Errorf("replay block %d: %w", next.Sequence, err)
			}
		}
	}
	return nil
}
