package consensus

import (
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/hulvane/epilog/internal/base/fsutil/powerloss"
	"github.com/hulvane/epilog/internal/model/block"
)

func TestNewDirectoriesSurvivePowerLoss(t *testing.T) {
	device := powerloss.NewDisk(t)
	requireNoError(t, PrepareBootstrap(Paths{
		Directory: filepath.Join(device.Root, "data", "raft"), Witness: filepath.Join(device.Root, "state", "witness"),
	}, block.Origin))
	if paths := device.TakeSnapshot().ListUnsynced(); len(paths) > 0 {
		t.Errorf("unsynced paths = %q, expected none", paths)
	}
}

// Recovery treats a gap between segments as damage.
func TestPowerLossLeavesConsecutiveSegments(t *testing.T) {
	const entryCount, segmentSize = 6, 4096
	setSegmentSize()
	wal.SegmentSizeBytes = segmentSize
	defer func() { wal.SegmentSizeBytes = walSegmentBytes }()
	device, random := powerloss.NewDisk(t), rand.New(rand.NewPCG(1, 2))
	writer, err := createWAL(filepath.Join(device.Root, "wal"), &Log{})
	requireNoError(t, err)
	defer writer.Close()
	listNames := func(root string) (names []string) {
		paths, err := listSegments(filepath.Join(root, "wal"))
		requireNoError(t, err)
		for _, path := range paths {
			names = append(names, filepath.Base(path))
		}
		return names
	}
	if names := listNames(device.TakeSnapshot().WriteImage(t, powerloss.KeepSynced)); len(names) != 1 {
		t.Fatalf("segments of a new log = %q, expected one", names)
	}
	for index := range uint64(entryCount) {
		entry := &raftpb.Entry{Term: new(uint64(1)), Index: new(index + 1), Data: make([]byte, segmentSize)}
		requireNoError(t, writer.saveEntries(HardState{Term: 1}, []*raftpb.Entry{entry}))
	}
	before := listNames(device.Root)
	snapshots := device.RecordSyncs(func() { requireNoError(t, writer.purgeSegments(entryCount)) })
	keptCount := len(listNames(device.Root))
	if keptCount > len(before)-2 {
		t.Fatalf("the purge kept %d of %d segments, expected it to remove several", keptCount, len(before))
	}
	for _, snapshot := range append(snapshots, device.TakeSnapshot()) {
		for image := range snapshot.ScanImages(t, random, 8) {
			names := listNames(image)
			if len(names) < keptCount || !slices.Equal(names, before[len(before)-len(names):]) {
				t.Fatalf("segments = %q, expected at least the last %d of %q", names, keptCount, before)
			}
		}
	}
}
