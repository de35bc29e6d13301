package blocklog

import (
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/hulvane/epilog/internal/base/fsutil/powerloss"
)

// sequenceRange is inclusive. The zero value is empty.
type sequenceRange struct{ first, last uint64 }

func (r sequenceRange) containsRange(other sequenceRange) bool {
	return other == sequenceRange{} || r.first <= other.first && other.last <= r.last
}

func TestPowerLossKeepsSyncedBlocks(t *testing.T) {
	disk, blocks, random := powerloss.NewDisk(t), sealBlocks(40), rand.New(rand.NewPCG(1, 2))
	log := openLog(t, filepath.Join(disk.Root, "log"))
	// checkImages requires every recovered log to hold required, and nothing outside allowed.
	checkImages := func(step string, snapshot *powerloss.Snapshot, required, allowed sequenceRange) {
		t.Helper()
		for image := range snapshot.ScanImages(t, random, 6) {
			recovered := openLog(t, filepath.Join(image, "log"))
			first, _ := recovered.First()
			last, _ := recovered.Last()
			actual := sequenceRange{first.Sequence, last.Sequence}
			if !actual.containsRange(required) || !allowed.containsRange(actual) {
				t.Fatalf("power loss %s: recovered blocks %v, expected at least %v and at most %v",
					step, actual, required, allowed)
			}
			if first.Sequence != 0 {
				checkContent(t, recovered, blocks[first.Sequence-1:last.Sequence])
			}
		}
	}
	appendAndSync := func(first, last int) func() error {
		return func() error {
			appendBlocks(t, log, blocks[first-1:last])
			return log.Sync()
		}
	}
	var durable sequenceRange
	for _, step := range []struct {
		name string
		run  func() error
		// expected is the log's content after the step.
		expected sequenceRange
	}{
		{"the first segment", appendAndSync(1, 1), sequenceRange{1, 1}},
		{"an append within a segment", appendAndSync(2, 2), sequenceRange{1, 2}},
		{"several segments", appendAndSync(3, 21), sequenceRange{1, 21}},
		{"a segment of one block", appendAndSync(22, 22), sequenceRange{1, 22}},
		{"a trim", func() error { return log.Trim(10, distantFuture) }, sequenceRange{10, 22}},
		{"a truncation", func() error { return log.TruncateAfter(14) }, sequenceRange{10, 14}},
		{"an append after a truncation", appendAndSync(15, 20), sequenceRange{10, 20}},
		{"a reset", log.Reset, sequenceRange{}},
		{"an append after a reset", appendAndSync(30, 31), sequenceRange{30, 31}},
	} {
		common := sequenceRange{max(durable.first, step.expected.first), min(durable.last, step.expected.last)}
		if common.last == 0 {
			common = sequenceRange{}
		}
		for _, snapshot := range disk.RecordSyncs(func() { requireNoError(t, step.run()) }) {
			checkImages("during "+step.name, snapshot, common, sequenceRange{1, uint64(len(blocks))})
		}
		// A trim may leave older blocks.
		checkImages("after "+step.name, disk.TakeSnapshot(), step.expected, sequenceRange{1, step.expected.last})
		durable = step.expected
	}
}
