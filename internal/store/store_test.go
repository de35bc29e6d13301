package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
)

// storeMachine holds the actions of the model-based test.
type storeMachine struct {
	store *Store
	model *model
}

func (c *storeMachine) applyBlocks(t *rapid.T) {
	c.model.extendLog(rapid.IntRange(1, 12).Draw(t, "blockCount"), rapid.Bool().Draw(t, "isCheckpoint"))
	applyLog(t, c.store, c.model)
}

// writeCheckpoint applies and reads between chunks, and may stop early.
func (c *storeMachine) writeCheckpoint(t *rapid.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	remainingChunks := c.model.random.IntN(20)
	err := c.store.writeCheckpoint(ctx, chunkHook(func() {
		c.model.extendLog(c.model.random.IntN(2), false)
		applyLog(t, c.store, c.model)
		checkView(t, c.store.Acquire(), c.model, kv.Range{})
		remainingChunks--
		if remainingChunks == 0 {
			cancel()
		}
	}))
	if !errors.Is(err, context.Canceled) {
		requireNoError(t, err)
	}
	requireNoError(t, errors.Join(c.store.dropOldCheckpoints(), c.store.trimLog()))
}

func (c *storeMachine) restart(t *rapid.T) { c.store = reopenStore(t, c.store) }

func (c *storeMachine) readHistory(t *rapid.T) {
	index, keys := 1+c.model.random.Uint64N(c.store.Head().Index), c.model.drawRange()
	isReachable := index >= c.store.Acquire().base.Position.Index
	for _, applied := range c.model.blocks {
		if c.store.options.Voter && applied.PreviousIndex <= index &&
			applied.Time >= c.model.chain.Time-int64(c.store.options.Retention) {
			isReachable = true
		}
	}
	view, err := c.store.AcquireAt(t.Context(), index, keys)
	if err == nil {
		requireEqual(t, "index", view.Position().Index, index)
		checkView(t, view, c.model, keys)
	}
	watchError := checkWatch(t, c.store, c.model, WatchOptions{Range: keys, FromIndex: index + 1},
		rapid.Bool().Draw(t, "detailed"))
	for _, err := range []error{err, watchError} {
		if isReachable || !errors.Is(err, ErrCompacted) {
			requireNoError(t, err)
		}
	}
}

func TestStoreMatchesModel(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		directory, err := os.MkdirTemp(root, "")
		requireNoError(t, err)
		c := &storeMachine{model: newModel(rapid.Uint64().Draw(t, "seed"))}
		c.model.hasRestatements = rapid.Bool().Draw(t, "hasRestatements")
		c.store = openStore(t, Options{
			Directory: directory, Voter: rapid.Bool().Draw(t, "voter"), Retention: 2 * time.Minute,
			MemoryLimit: rapid.Int64Range(0, 1).Draw(t, "memoryLimit"),
		})
		c.model.extendLog(10, true)
		applyLog(t, c.store, c.model)
		actions := []func(*rapid.T){c.applyBlocks, c.readHistory, c.writeCheckpoint, c.restart}
		for range 12 {
			actions[rapid.IntRange(0, len(actions)-1).Draw(t, "action")](t)
			requireEqual(t, "head", c.store.Head(), c.model.chain.Head)
			if c.store.options.MemoryLimit > 0 {
				c.store.preloadBase(t.Context())
				requireEqual(t, "paging", c.store.IsPaging(), len(c.store.Acquire().base.Files) > 0)
			}
			checkHead(t, c.store, c.model)
		}
		checkBackup(t, c.store.Acquire())
	})
}

// A change of this hash is a change of format: nodes of different releases would
// report each other's checkpoints as damage.
func TestCreateWritesKnownManifest(t *testing.T) {
	t.Parallel()
	directory, position := t.TempDir(), block.Position{History: 2, Sequence: 7, Index: 9}
	items := func(yield func(kv.Space, kv.Item) bool) {
		for i := range 2000 {
			item := kv.Item{
				Key: fmt.Appendf(nil, "key/%05d", i), Value: bytes.Repeat([]byte{byte(i)}, 4*i), ModIndex: 9,
				CreateIndex: 3, Version: 2,
			}
			if !yield(kv.Space(i/1990), item) {
				return
			}
		}
	}
	requireNoError(t, CreateCompressed(directory, position, block.NewFormat2Stamp(5), nil, items))
	if err := Create(directory, position, 5, items); !errors.Is(err, os.ErrExist) {
		t.Errorf("second Create error = %v, expected os.ErrExist", err)
	}
	s := openStore(t, Options{Directory: directory})
	requireEqual(t, "head", s.Head(), position)
	requireEqual(t, "user keys", len(slices.Collect(s.Acquire().Scan(kv.User, kv.Range{}))), 1990)
	manifest, _ := s.NewestCheckpoint()
	requireEqual(t, "manifest hash", manifest.Hash().String(),
		"7fac600512cafb5897fb7bb3b495208ba15a9356b5fd25c0395737ee25fdd71e")
}

func TestCreateRefusesUnorderedItems(t *testing.T) {
	t.Parallel()
	err := Create(t.TempDir(), block.Origin, 0, func(yield func(kv.Space, kv.Item) bool) {
		_ = yield(kv.User, kv.Item{Key: []byte("a")}) && yield(kv.User, kv.Item{Key: []byte("a"), Version: 2})
	})
	if err == nil {
		t.Error("Create accepted a repeated key")
	}
}

func TestApplyClassifiesBlocks(t *testing.T) {
	t.Parallel()
	m, fork, restored := newModel(1), newModel(2), blocktest.NewChain()
	var notified []uint64
	s := openStore(t, Options{
		Directory: t.TempDir(), OnApply: func(p block.Position) { notified = append(notified, p.Sequence) },
	})
	m.extendLog(3, false)
	applyLog(t, s, m)
	unstaged := block.Seal(s.Head(), 1, 0, &block.Body{Transactions: []block.Transaction{
		{Modifies: true, Ops: []kv.Op{blocktest.Put("partial", "")}},
		{Modifies: true, Staged: &block.StagedReference{ID: 99, FragmentCount: 1}},
	}}, blocktest.Key{})
	m.extendLog(2, false)
	fork.extendLog(4, false)
	restored.Head.History = 2
	for name, test := range map[string]struct {
		offered  *block.Block
		expected error
	}{
		"old block": {m.blocks[0], nil}, "head": {m.blocks[2], nil},
		"future block": {m.blocks[4], ErrGap}, "higher history": {restored.SealOps(), ErrGap},
		"forked old block": {fork.blocks[0], ErrDiverged}, "forked head": {fork.blocks[2], ErrDiverged},
		"forked successor": {fork.blocks[3], ErrDiverged}, "unknown staging": {unstaged, ErrDiverged},
	} {
		if err := s.Apply(test.offered); !errors.Is(err, test.expected) {
			t.Errorf("%s: Apply error = %v, expected %v", name, err, test.expected)
		}
	}
	applyLog(t, s, m)
	checkHead(t, s, m)
	requireEqual(t, "OnApply sequences", notified, []uint64{1, 2, 3, 4, 5})
}

func TestLargestValueSpansFragmentsAndCheckpoints(t *testing.T) {
	t.Parallel()
	s, chain := openStore(t, Options{Directory: t.TempDir()}), blocktest.NewChain()
	const partCount = 8
	var expected []byte
	reference := block.StagedReference{ID: 1, FragmentCount: partCount}
	for i := range partCount {
		part := bytes.Repeat([]byte{byte(i)}, kv.MaxValueSize/partCount)
		fragment := block.Fragment{StagingID: 1, PartialValue: part}
		if i == partCount-1 {
			fragment = block.Fragment{StagingID: 1, Ops: []kv.Op{{Key: []byte("large"), Value: part}}}
		}
		expected, reference.Hash = append(expected, part...), fragment.ExtendHash(reference.Hash)
		requireNoError(t,
			s.Apply(chain.SealBody(&block.Body{Fragments: []block.Fragment{fragment}, Checkpoint: i == 2})))
	}
	writePendingCheckpoint(t, s)
	s = reopenStore(t, s)
	requireNoError(t,
		s.Apply(chain.SealBody(&block.Body{
			Transactions: []block.Transaction{{Modifies: true, Staged: &reference}}, Checkpoint: true,
		})))
	writePendingCheckpoint(t, s)
	view := reopenStore(t, s).Acquire()
	defer view.Release()
	if value, _, _ := view.Get([]byte("large")); !bytes.Equal(value.Decode(), expected) {
		t.Errorf("value of %d bytes differs from the expected %d bytes", value.Size, len(expected))
	}
}

func TestGetDoesNotAllocate(t *testing.T) {
	s, m := openStore(t, Options{Directory: t.TempDir()}), newModel(3)
	addCertifiedCheckpoint(t, s, m, 20)
	m.extendLog(10, false)
	applyLog(t, s, m)
	keys := make([][]byte, 100)
	for i := range keys {
		keys[i] = m.drawKey()
	}
	requireEqual(t, "allocations", testing.AllocsPerRun(10, func() {
		for _, key := range keys {
			view := s.Acquire()
			view.Get(key)
			view.Release()
		}
	}), 0)
}

// startMaintenance runs s.Run until the test ends.
func startMaintenance(t testingT, s *Store) {
	var group sync.WaitGroup
	ctx := t.Context()
	group.Go(func() { _ = s.Run(ctx) })
	t.Cleanup(group.Wait)
}

func TestReadersSeeWholeTransactionsDuringMaintenance(t *testing.T) {
	t.Parallel()
	const keyCount, lastIndex = 300, 200
	s, chain := openStore(t, Options{Directory: t.TempDir(), Retention: time.Nanosecond}), blocktest.NewChain()
	startMaintenance(t, s)
	var readers sync.WaitGroup
	for range 2 {
		readers.Go(func() {
			for index := uint64(2); index <= lastIndex && s.WaitIndex(t.Context(), index) == nil; index++ {
				view, count := s.Acquire(), 0
				index = view.Position().Index
				for item := range view.Scan(kv.User, kv.Range{}) {
					value, _, _ := view.Get(item.Key)
					if string(value.Decode()) == fmt.Sprint(index) && item.ModIndex == index {
						count++
					}
				}
				view.Release()
				if count != keyCount {
					t.Errorf("view at index %d has %d current keys, expected %d", index, count, keyCount)
				}
			}
		})
	}
	var firstCheckpoint *View
	for index := 2; index <= lastIndex; index++ {
		ops := []kv.Op{kv.DeletePrefix(kv.User, nil)}
		for i := range keyCount {
			ops = append(ops, blocktest.Put(fmt.Sprint((7*index+i)%1000), fmt.Sprint(index)))
		}
		body := block.Body{Transactions: []block.Transaction{{Modifies: true, Ops: ops}}, Checkpoint: index%20 == 0}
		requireNoError(t, s.Apply(chain.SealBody(&body)))
		time.Sleep(2 * time.Millisecond)
		if index == 20 {
			waitUntil(t, "a checkpoint is written", func() bool { return s.Stats().CheckpointsWritten > 0 })
			firstCheckpoint = s.Acquire()
		}
	}
	readers.Wait()
	requireNoError(t, s.Apply(chain.SealBody(&block.Body{}))) // Block time passes the last checkpoint.
	waitUntil(t, "the log is trimmed", func() bool { return s.FirstSequence() == chain.Head.Sequence })

	// Its files are removed by now, but an acquired view keeps them mapped.
	s.history.expireViews(time.Now().Add(time.Hour))
	runtime.GC()
	requireEqual(t, "keys of the old view", len(slices.Collect(firstCheckpoint.Scan(kv.User, kv.Range{}))), keyCount)
	requireNoError(t, s.CheckIntegrity())
}
