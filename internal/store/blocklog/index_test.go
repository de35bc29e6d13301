package blocklog

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestOpenReadsOnlyTheEndsOfIndexedSegments(t *testing.T) {
	blocks, directory := sealBlocks(20), t.TempDir()
	log := openLog(t, directory)
	for _, appended := range blocks {
		requireNoError(t, errors.Join(log.Append(appended), log.Sync()))
	}
	sealed := log.current.Load().sealed
	indexPaths, err := filepath.Glob(filepath.Join(directory, "*"+indexSuffix))
	if err != nil || len(indexPaths) != len(sealed) {
		t.Fatalf("%d index files with error %v, expected %d", len(indexPaths), err, len(sealed))
	}
	// Neither a damaged index nor that of another segment is believed.
	requireNoError(t, errors.Join(os.Truncate(indexPaths[1], 9), os.Rename(indexPaths[2], indexPaths[3])))
	checkContent(t, openLog(t, directory), blocks)

	// A scan would discard everything after this record.
	_, err = sealed[0].file.WriteAt([]byte("damage"), sealed[0].getOffset(2))
	requireNoError(t, err)
	log = openLog(t, directory)
	if _, err := log.ReadBlocks(2, 1); !errors.Is(err, ErrCorrupt) {
		t.Errorf("ReadBlocks of the damaged record: error %v, expected ErrCorrupt", err)
	}
	requireNoError(t, log.Trim(3, distantFuture))
	checkContent(t, log, blocks[2:])

	requireNoError(t, log.Reset())
	if remaining, _ := os.ReadDir(directory); len(remaining) > 0 {
		t.Errorf("Reset left %v", remaining)
	}
}
