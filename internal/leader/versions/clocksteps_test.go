package versions

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/kv"
)

func TestClockStepsCoverEveryExpiredValue(t *testing.T) {
	const stepCount = 2 * maxClockStepCount
	random := rand.New(rand.NewPCG(1, 2))
	for name, test := range map[string]struct {
		drawWall func(index uint64) int64
		isExact  bool
	}{
		"random times":     {func(uint64) int64 { return 1 + random.Int64N(stepCount) }, true},
		"decreasing times": {func(index uint64) int64 { return stepCount + 1 - int64(index) }, false},
	} {
		var stored ClockSteps
		var walls []int64 // walls[i] belongs to the step at index i+1.
		for index := uint64(1); index <= stepCount; index++ {
			walls = append(walls, test.drawWall(index))
			var err error
			stored, err = clockSteps.Decode(BuildItem(new(stored.BuildAppendOp(ClockStep{index, walls[index-1]}))))
			testutil.RequireNoError(t, err)
		}
		if len(stored) > maxClockStepCount {
			t.Errorf("%s: %d steps are stored, expected at most %d", name, len(stored), maxClockStepCount)
		}
		for index := range uint64(stepCount + 1) {
			for deadline := int64(1); deadline <= stepCount+1; deadline++ {
				expected := slices.ContainsFunc(walls[index:], func(wall int64) bool { return deadline <= wall })
				_, hasExpired := stored.FindExpiry(&kv.Item{ExpiresAt: deadline}, index)
				if hasExpired != expected && (expected || test.isExact) {
					t.Fatalf("%s: deadline %d at index %d: hasExpired = %t", name, deadline, index, hasExpired)
				}
			}
		}
	}
}
