package store

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
)

// applyFormat2Log applies expiring keys, request IDs, an open staging and several checkpoints.
func applyFormat2Log(t *testing.T, s *Store, chain *blocktest.Chain) {
	for number := range 40 {
		var ops []kv.Op
		for i := range 5 {
			op := blocktest.Put(fmt.Sprint("key/", (7*number+i)%50), strings.Repeat("v", number))
			op.SetAttributes(kv.NewFormat2Attributes(int64(i%2) * chain.Time))
			ops = append(ops, op)
		}
		chain.Time += int64(number) * int64(2*time.Second)
		requireNoError(t, s.Apply(chain.SealBody(&block.Body{
			Fragments:    []block.Fragment{{StagingID: 1, Ops: ops[:2]}},
			Transactions: []block.Transaction{{Modifies: true, RequestID: fmt.Sprint(number), Ops: ops}},
			Checkpoint:   number%4 == 3,
		})))
		writePendingCheckpoint(t, s)
	}
}

// listFileVersions returns the versions of the catalog and of each log segment.
func listFileVersions(t *testing.T, directory string) (versions []byte) {
	const catalogVersionOffset, segmentVersionOffset = 4, 8
	for _, path := range append(listFiles(t, directory, catalogName), listFiles(t, directory, "*/log/*.log")...) {
		content, err := os.ReadFile(path)
		requireNoError(t, err)
		if filepath.Base(path) == catalogName {
			versions = append(versions, content[catalogVersionOffset])
		} else {
			versions = append(versions, content[segmentVersionOffset])
		}
	}
	return versions
}

// The hash is the one that commit 2d8a7d4 computes from the same blocks. If it changed, old and upgraded
// voters could not certify a checkpoint together.
func TestFilesKeepFormat2UntilTheSwitch(t *testing.T) {
	t.Parallel()
	directory, chain := t.TempDir(), blocktest.NewChain()
	s := openStore(t, Options{Directory: directory})
	chain.IsBeforeSwitch = true
	applyFormat2Log(t, s, chain)
	s = reopenStore(t, s)
	manifest, _ := s.NewestCheckpoint()
	requireEqual(t, "manifest hash", manifest.Hash().String(),
		"2d5bce5b5e76fe8e5e7dd904026e19112b2e8e92cbbfef3f4ea5c457e2db455e")
	requireEqual(t, "versions before the switch", listFileVersions(t, directory), []byte{2, 1})

	chain.IsBeforeSwitch, chain.ElapsedOffset = false, int64(time.Hour)
	requireNoError(t, s.Apply(chain.SealOps(blocktest.Put("key/1", "switched"))))
	requireEqual(t, "versions at the switch", listFileVersions(t, directory), []byte{2, 1, 2})

	requireNoError(t, s.Apply(chain.SealBody(&block.Body{Checkpoint: true})))
	writePendingCheckpoint(t, s)
	s = reopenStore(t, s)
	requireEqual(t, "version of the catalog", listFileVersions(t, directory)[0], block.FormatVersion)
	requireEqual(t, "stamp", s.HeadStamp(), block.NewStamp(chain.Time, chain.Time+chain.ElapsedOffset))
}
