package store

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
)

// measureChunkFiles counts a chunk once, although a new generation links it before its import directory is removed.
func measureChunkFiles(directory string) (size int64) {
	sizes := map[string]int64{}
	_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error { // It skips removed files.
		if err == nil && filepath.Ext(info.Name()) == ".chunk" {
			size, sizes[info.Name()] = size+info.Size()-sizes[info.Name()], info.Size()
		}
		return nil
	})
	return size
}

func TestScopedStateMakesRoomOnlyForASnapshotThatThenFits(t *testing.T) {
	t.Parallel()
	const diskSize, valueSize, oldCount = 8 << 20, 64 << 10, 80
	for name, test := range map[string]struct {
		newCount  int
		retention time.Duration
		isRefused bool
	}{
		"after the retention":  {newCount: 90, retention: time.Nanosecond},
		"within the retention": {newCount: 90, retention: time.Hour, isRefused: true},
		"smaller state":        {newCount: 60, retention: time.Hour},
		"larger than the disk": {newCount: 140, retention: time.Nanosecond, isRefused: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory, chain, scope := t.TempDir(), blocktest.NewChain(), system.NewScope("shop", []string{"a/"})
			measureFreeSpace := func() int64 { return diskSize - measureChunkFiles(directory) }
			var wasFull atomic.Bool
			s := openStore(t, Options{
				Directory: directory, AllowsScope: true, Retention: test.retention, freeSpace: measureFreeSpace,
				beforeWrite: func() error {
					// Removals pass this hook too, so only the first operation after an overflow fails.
					if isFull := measureFreeSpace() < 0; !wasFull.Swap(isFull) && isFull {
						return syscall.ENOSPC
					}
					return nil
				},
			})
			var last *block.Block
			importValues := func(count int) error {
				last = chain.SealOps(blocktest.Put("other", "1"))
				fill := func(importer *Importer) (err error) {
					random, value := rand.NewChaCha8([32]byte{byte(count)}), make([]byte, valueSize)
					for i := 0; i < count && err == nil; i++ {
						_, _ = random.Read(value) // It never fails.
						err = importer.AddItem(kv.User, &kv.Item{
							Key: fmt.Appendf(nil, "a/%03d", i), Value: value, ModIndex: 2, CreateIndex: 2, Version: 1,
						})
					}
					return err
				}
				return s.ImportState(t.Context(), last.Position(), last.Stamp, scope, fill)
			}
			requireNoError(t, importValues(oldCount))
			measured, isMeasured := errors.AsType[*ImportSizeError](importValues(test.newCount))
			if !isMeasured || measured.Size/valueSize < int64(test.newCount) || !IsDiskFull(measured) {
				t.Fatalf("error = %v, expected the size of %d values", measured, test.newCount)
			}
			err := s.MakeRoomForImport(last.Position(), measured.Size)
			if err != nil { // The first refusal starts the retention.
				err = s.MakeRoomForImport(last.Position(), measured.Size)
			}
			requireEqual(t, "the snapshot is refused", IsDiskFull(err), test.isRefused)
			requireEqual(t, "the old state is served", s.CheckIntegrity() == nil, test.isRefused)
			requireEqual(t, "the state is scoped", s.GetScope().Equal(scope), true)
			if !test.isRefused {
				requireNoError(t, errors.Join(importValues(test.newCount), s.CheckIntegrity()))
				requireEqual(t, "head after a restart", reopenStore(t, s).Head(), last.Position())
			}
		})
	}
}
