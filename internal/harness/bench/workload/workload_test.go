package workload

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/harness/bench/dataset"
)

func TestScheduleHasTheStatedRateAndMix(t *testing.T) {
	const duration = 10 * time.Second
	data := dataset.Dataset{Seed: 1, KeyCount: 1000, MeanItemSize: 750}
	tests := []struct {
		name                string
		load                Load
		expectedChangeCount int
		expectsDeletes      bool
	}{
		{"ordinary", Load{ChangesPerSecond: 3000}, 30_000, true},
		{"burst", Load{ChangesPerSecond: 30_000, SmallChanges: true}, 300_000, false},
		{"rule sets", Load{ChangesPerSecond: 3000, RuleSetInterval: duration / 2}, 50_000, true},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			schedule := GenerateSchedule(data, []Phase{
				{End: time.Second}, {time.Second, time.Second + duration, test.load},
			})
			transactions := slices.Collect(schedule)
			if !reflect.DeepEqual(transactions, slices.Collect(schedule)) {
				t.Fatal("two schedules from one seed differ")
			}
			changeCount, hasDeletes, previous := 0, false, time.Second
			for i, transaction := range transactions {
				keys := map[dataset.KeyID]bool{}
				for _, change := range transaction.Changes {
					keys[change.Key], hasDeletes = true, hasDeletes || change.ValueSize == 0
				}
				if transaction.Version != uint64(i+1) || transaction.ScheduledAt < previous ||
					len(keys) != len(transaction.Changes) || transaction.Changes[0].ValueSize == 0 {
					t.Fatalf("transaction %d breaks an invariant: %+v", i, transaction)
				}
				changeCount, previous = changeCount+len(keys), transaction.ScheduledAt
			}
			if ratio := float64(changeCount) / float64(test.expectedChangeCount); ratio < 0.97 || ratio > 1.03 ||
				hasDeletes != test.expectsDeletes {
				t.Errorf("%d changes, deletes = %t; expected about %d, %t", changeCount, hasDeletes,
					test.expectedChangeCount, test.expectsDeletes)
			}
		})
	}
}
