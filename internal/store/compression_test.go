package store

import (
	"bytes"
	"testing"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/checkpoint"
	"github.com/hulvane/epilog/internal/store/codec"
)

// A restore creates such a store: uncompressed, with the table record of its backup.
func TestStoreWithUnusedTableAsksForOneCheckpoint(t *testing.T) {
	t.Parallel()
	directory, chain, expected := t.TempDir(), blocktest.NewChain(), bytes.Repeat([]byte("value "), 50)
	requireNoError(t, Create(directory, block.Origin, chain.Time, func(yield func(kv.Space, kv.Item) bool) {
		_ = yield(kv.User, kv.Item{Key: []byte("key"), Value: expected}) &&
			yield(kv.System, kv.Item{Key: compressionTableKey, Value: BuildTableOp(codec.Train(nil)).Value})
	}))
	s := openStore(t, Options{Directory: directory})
	requireEqual(t, "NeedsCheckpoint before the checkpoint", s.NeedsCheckpoint(), true)
	applyOps(t, s, chain, nil, true)
	writePendingCheckpoint(t, s)
	for range 2 {
		value, _, _ := s.Acquire().Get([]byte("key"))
		requireEqual(t, "IsCompressed", value.IsCompressed(), true)
		requireEqual(t, "value", value.Decode(), expected)
		requireEqual(t, "NeedsCheckpoint after the checkpoint", s.NeedsCheckpoint(), false)
		s = reopenStore(t, s)
	}
}

func TestValuesBeyondTheMemoryLimitGoToFiles(t *testing.T) {
	t.Parallel()
	const memoryLimit, valueSize, valueCount = 16 << 20, 1 << 20, 24
	s := openStore(t, Options{Directory: t.TempDir(), ValueMemoryLimit: memoryLimit, layout: checkpoint.DefaultLayout})
	chain := blocktest.NewChain()
	buildValue := func(number int) []byte { return bytes.Repeat([]byte{byte(number)}, valueSize) }
	for number := range valueCount {
		applyOps(t, s, chain, []kv.Op{{Key: formatNumberedKey(number), Value: buildValue(number)}}, false)
	}
	memorySize, fileSize := s.generation.Load().values.GetSizes()
	requireEqual(t, "bytes in memory", memorySize, memoryLimit)
	requireEqual(t, "bytes in files", fileSize, valueCount*valueSize-memoryLimit)

	view := s.Acquire()
	defer view.Release()
	applyOps(t, s, chain, nil, true)
	writePendingCheckpoint(t, s)
	requireEqual(t, "files after a checkpoint", listFiles(t, s.options.Directory, "*/delta/*"), nil)
	for number := range valueCount {
		if value, _, _ := view.Get(formatNumberedKey(number)); !bytes.Equal(value.Decode(), buildValue(number)) {
			t.Fatalf("value %d of a view from before the checkpoint differs", number)
		}
	}
}
