package store

import (
	"fmt"
	"slices"
	"testing"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/codec"
)

// listRangeSizes returns the number of base chunks in each range of user keys.
func listRangeSizes(s *Store) (sizes []int) {
	for _, info := range s.Acquire().base.Chunks {
		if info.Space == kv.User && info.ContinuesRange {
			sizes[len(sizes)-1]++
		} else if info.Space == kv.User && !info.IsPatch {
			sizes = append(sizes, 1)
		}
	}
	return sizes
}

// checkpointOps applies ops with a mark, and returns the bytes that the checkpoint wrote.
func checkpointOps(t *testing.T, s *Store, load *workload, ops ...kv.Op) int64 {
	before := s.Stats().CheckpointBytes
	applyOps(t, s, load.chain, ops, true)
	writePendingCheckpoint(t, s)
	return int64(s.Stats().CheckpointBytes - before)
}

func trainWorkloadTable(load *workload) *codec.Table {
	var samples [][]byte
	for range 500 {
		samples = append(samples, load.drawValue())
	}
	return codec.Train(samples)
}

func TestNewTableReachesEveryRangeInBoundedSteps(t *testing.T) {
	t.Parallel()
	s, load := openLoadedStore(t, Options{})
	baseSize, table := s.Stats().BaseBytes, trainWorkloadTable(load)
	ops, checkpointCount := []kv.Op{BuildTableOp(table)}, 0
	for ; checkpointCount == 0 || s.NeedsCheckpoint(); checkpointCount++ {
		// The changes go to patches of ranges with either table.
		applyOps(t, s, load.chain, append(ops, load.drawPuts(50, load.drawUniform)...), false)
		view := s.Acquire()
		expected := slices.Collect(view.Scan(kv.User, kv.Range{}))
		if written := checkpointOps(t, s, load); written > baseSize/2 || checkpointCount > 10 {
			t.Fatalf("checkpoint %d wrote %d of %d bytes, expected a few of under half", checkpointCount, written,
				baseSize)
		}
		s, ops = reopenStore(t, s), nil
		reopened := s.Acquire()
		requireItems(t, "items", slices.Collect(reopened.Scan(kv.User, kv.Range{})), expected)
		view.Release()
		reopened.Release()
		load.chain.Time += int64(minCheckpointInterval)
		applyOps(t, s, load.chain, nil, false)
	}
	for _, file := range s.Acquire().base.Files {
		requireEqual(t, "the chunk has the table", file.Reader.Table() == table, file.Info.Space == kv.User)
	}
}

func TestSortedImportIsSharedByWorkersWithEqualResults(t *testing.T) {
	t.Parallel()
	const keyCount = 20_000
	var manifests []Manifest
	for _, workerCount := range []int{1, 8} {
		s, load := openStore(t, Options{Directory: t.TempDir(), layout: smallLayout}), newWorkload(keyCount, 100)
		number := -1
		ops := load.drawPuts(keyCount, func() int { number++; return number })
		applyOps(t, s, load.chain, append(ops, BuildTableOp(newFixedTable(t))), true)
		restCounts, pacers := make([]int, workerCount), make([]pacer, workerCount)
		for i := range pacers {
			pacers[i] = chunkHook(func() { restCounts[i]++ })
		}
		requireNoError(t, s.writeCheckpoint(t.Context(), pacers...))
		// Up to three workers are busy with the other spaces.
		if slices.Sort(restCounts); restCounts[min(3, workerCount-1)] == 0 {
			t.Errorf("the workers rested %v times, expected the idle ones to have helped", restCounts)
		}
		manifests = append(manifests, *s.Acquire().base.Manifest)
		requireEqual(t, "keys", s.Stats().BaseKeys, keyCount)
	}
	requireEqual(t, "manifest of several workers", manifests[1].Chunks, manifests[0].Chunks)
}

func newFixedTable(t *testing.T) *codec.Table {
	table, err := codec.LoadTable(getModelTables()[0])
	requireNoError(t, err)
	return table
}

func TestShardsOfFormat2JoinIntoRangesAsTheyAreCompacted(t *testing.T) {
	t.Parallel()
	s, load := openLoadedStoreOfFormat(t, Options{}, block.Format2)
	shardCount, baseSize := len(listRangeSizes(s)), s.Stats().BaseBytes
	requireEqual(t, "most base chunks in a range of format 2", slices.Max(listRangeSizes(s)), 1)
	load.chain.IsBeforeSwitch = false
	if written := checkpointOps(t, s, load, load.drawPuts(100, load.drawUniform)...); written > baseSize/20 {
		t.Errorf("the first checkpoint of format 3 wrote %d of %d bytes, expected only patches", written, baseSize)
	}
	for range 20 {
		checkpointOps(t, s, load, load.drawPuts(500, load.drawUniform)...)
	}
	if sizes := listRangeSizes(s); len(sizes) > shardCount*2/3 {
		t.Errorf("%d shards became ranges of %v base chunks, expected about 2 each", shardCount, sizes)
	}
	requireEqual(t, "keys", s.Stats().BaseKeys, int64(load.keyCount))
}

func TestCheckpointWritesOnePatchForARange(t *testing.T) {
	t.Parallel()
	options := Options{Directory: t.TempDir(), layout: smallLayout}
	options.layout.RangeChunkCount = 8
	s, load, number := openStore(t, options), newWorkload(10_000, 100), -1
	checkpointOps(t, s, load, load.drawPuts(load.keyCount, func() int { number++; return number })...)
	checkpointOps(t, s, load, load.drawPuts(500, load.drawUniform)...)
	sizes := listRangeSizes(s)
	requireEqual(t, fmt.Sprint("ranges of ", sizes, " have 7 to 9 base chunks"),
		slices.Min(sizes) >= 7 && slices.Max(sizes) <= 9, true)
	requireEqual(t, "patches", countPatches(s.Acquire().base.Manifest), len(sizes))
}

func TestCreateCopiesRecordsThatItsCallerReuses(t *testing.T) {
	t.Parallel()
	const keyCount = 30_000 // Several chunks, which idle workers build.
	directory, load := t.TempDir(), newWorkload(keyCount, 500)
	var expected []kv.Item
	requireNoError(t, Create(directory, block.Origin, 1, func(yield func(kv.Space, kv.Item) bool) {
		reused := kv.Item{ModIndex: 1, CreateIndex: 1, Version: 1}
		for _, item := range load.yieldItems {
			reused.Key, reused.Value = append(reused.Key[:0], item.Key...), append(reused.Value[:0], item.Value...)
			if expected = append(expected, item); !yield(kv.User, reused) {
				return
			}
		}
	}))
	view := openStore(t, Options{Directory: directory}).Acquire()
	defer view.Release()
	actual := slices.Collect(view.Scan(kv.User, kv.Range{}))
	requireEqual(t, "the items are equal", slices.EqualFunc(actual, expected, areItemsEqual), true)
}

func TestUserBaseSizeCountsASharedPatchOnce(t *testing.T) {
	t.Parallel()
	s, load := openLoadedStore(t, Options{})
	checkpointOps(t, s, load, load.drawPuts(500, load.drawUniform)...)
	view := s.Acquire()
	defer view.Release()
	requireEqual(t, "has patches", countPatches(view.base.Manifest) > 0, true)
	var expectedSize int64
	for _, info := range view.base.Chunks {
		if info.Space == kv.User {
			expectedSize += int64(info.Size)
		}
	}
	requireEqual(t, "size of the user items", view.GetUserBaseSize(), expectedSize)
}
