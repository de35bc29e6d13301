package consensus

import (
	"os"
	"path/filepath"
	"testing"

	"go.etcd.io/etcd/server/v3/storage/wal"
)

func TestFailedStatOfASegmentIsAnErrorAndNoPanic(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "segment.wal"))
	requireNoError(t, err)
	segment, err := newSegmentReader(file)
	requireNoError(t, err)
	requireNoError(t, file.Close()) // Each later Stat fails.
	wal.NewDecoder(segment)
	if _, err := newSegmentReader(file); err == nil {
		t.Error("newSegmentReader ignored the error of Stat")
	}
}
