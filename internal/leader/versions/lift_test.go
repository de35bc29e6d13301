package versions

import (
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/kv/kvtest"
	"github.com/hulvane/epilog/internal/model/system"
)

func TestLiftIsRecordedWhileAClockStepDelaysARemovedBlock(t *testing.T) {
	version := &Version{RemovedDeadline: int64(time.Hour), Time: time.Unix(0, int64(2*time.Hour))}
	for size, expected := range map[time.Duration]bool{time.Minute: false, 2 * time.Hour: true} {
		steps := system.ClockStepRecords.Put("", system.ClockSteps{{Index: 1, Size: size}})
		writer := newUndoWriter(kvtest.Model{}.ApplyOps(2, []kv.Op{steps}), version, nil)
		if actual := writer.isFirstLift(&writeset.Change{Key: []byte("block"), Deleted: true}); actual != expected {
			t.Errorf("isFirstLift after a step of %v = %t, expected %t", size, actual, expected)
		}
	}
}
