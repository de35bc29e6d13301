package store

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/hulvane/epilog/internal/model/backup"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/chunk"
)

func writeBackup(view *View) ([]byte, error) {
	var output bytes.Buffer
	err := backup.Write(&output, backup.NewHeader(view.Position(), view.Stamp()), view)
	return output.Bytes(), err
}

func readBackupItems(content []byte) (items [2][]kv.Item, summary backup.Summary, err error) {
	summary, err = ReadBackup(bytes.NewReader(content), func(space kv.Space, record *chunk.Record) error {
		item := record.BuildItem(record.Value.AppendTo([]byte{}))
		item.Key = bytes.Clone(item.Key)
		items[space] = append(items[space], item)
		return record.VerifyValue()
	})
	return items, summary, err
}

// checkBackup requires that a backup of view holds its items.
func checkBackup(t testingT, view *View) {
	t.Helper()
	content, err := writeBackup(view)
	requireNoError(t, err)
	items, summary, err := readBackupItems(content)
	requireNoError(t, err)
	for space, actual := range items {
		requireItems(t, "items of the backup", actual, slices.Collect(view.Scan(kv.Space(space), kv.Range{})))
	}
	requireEqual(t, "key count of the backup", summary.KeyCount, uint64(len(items[kv.User])))
}

func TestBackupCopiesStoredChunks(t *testing.T) {
	t.Parallel()
	s, load := openLoadedStore(t, Options{})
	for _, isCheckpoint := range []bool{true, true, false} {
		requireNoError(t, s.Apply(load.sealPuts(100, load.drawUniform, isCheckpoint)))
		requireNoError(t, writeCheckpoints(t.Context(), s))
	}
	checkBackup(t, s.Acquire())
	content, err := writeBackup(s.Acquire())
	requireNoError(t, err)
	for _, file := range s.Acquire().base.Files {
		if file.Info.Space == kv.User && !bytes.Contains(content, file.Reader.Bytes()) {
			t.Fatalf("the backup lacks chunk %s", file.Info.Hash)
		}
	}
}

func TestBackupRewritesARangeWhoseChangesExceedAChunk(t *testing.T) {
	t.Parallel()
	s, load := openLoadedStore(t, Options{})
	for i := range 12 {
		value := make([]byte, exportedChunkSize/5)
		_, _ = rand.NewChaCha8([32]byte{byte(i)}).Read(value)
		put := kv.Op{Key: fmt.Append(appendWorkloadKey(nil, 7), i), Value: value}
		requireNoError(t, s.Apply(load.chain.SealOps(put)))
	}
	checkBackup(t, s.Acquire())
}

// The last surviving replica has no peer to repair it.
func TestBackupFailsOnlyForDamageThatLosesAnItem(t *testing.T) {
	t.Parallel()
	s, _ := openLoadedStore(t, Options{})
	file, err := os.OpenFile(getChunkPath(s.disk.getChunkDirectory(firstGeneration),
		s.Acquire().base.Files[3].Info.Hash), os.O_WRONLY, 0)
	requireNoError(t, err)
	defer file.Close()
	_, err = file.WriteAt([]byte("damaged"), 0) // The magic.
	requireNoError(t, err)
	checkBackup(t, s.Acquire())

	_, err = file.WriteAt([]byte("damaged"), 1000)
	requireNoError(t, err)
	content, writeErr := writeBackup(s.Acquire())
	if _, _, err := readBackupItems(content); !errors.Is(writeErr, ErrCorrupt) || !errors.Is(err, backup.ErrInvalid) {
		t.Errorf("writing returned %v and reading %v, expected ErrCorrupt and ErrInvalid", writeErr, err)
	}
}

func buildSmallBackup(t testing.TB) []byte {
	s, m := openStore(t, Options{Directory: t.TempDir()}), newModel(1)
	for _, isCheckpoint := range []bool{true, true, false} {
		m.extendLog(3, isCheckpoint)
		applyLog(t, s, m)
		requireNoError(t, writeCheckpoints(t.Context(), s))
	}
	content, err := writeBackup(s.Acquire())
	requireNoError(t, err)
	return content
}

func TestDamagedBackupOfChunksIsRefused(t *testing.T) {
	t.Parallel()
	content := buildSmallBackup(t)
	_, expected, err := readBackupItems(content)
	requireNoError(t, err)
	for offset := 0; offset < len(content); offset += 1 + offset/200 {
		if _, _, err := readBackupItems(content[:offset]); !errors.Is(err, backup.ErrInvalid) {
			t.Fatalf("%d of %d bytes: error %v, expected ErrInvalid", offset, len(content), err)
		}
		damaged := bytes.Clone(content)
		damaged[offset] ^= 1 << (offset % 8)
		// A few bits of a zstd frame header do not affect the content.
		if _, actual, err := readBackupItems(damaged); !errors.Is(err, backup.ErrInvalid) && actual != expected {
			t.Fatalf("a flipped bit at offset %d: error %v, expected ErrInvalid", offset, err)
		}
	}
}

func FuzzReadBackup(f *testing.F) {
	f.Add(buildSmallBackup(f))
	f.Fuzz(func(t *testing.T, content []byte) {
		if _, _, err := readBackupItems(content); err != nil && !errors.Is(err, backup.ErrInvalid) {
			t.Errorf("error %v does not wrap ErrInvalid", err)
		}
	})
}
