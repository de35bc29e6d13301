package congestion

import (
	"slices"
	"testing"
)

func TestRestartsBackOffWithinOneBacklog(t *testing.T) {
	backlog := slices.Repeat([]int{minBacklogSize}, 30)
	samples := slices.Concat([]int{0, minBacklogSize - 1}, backlog, []int{0}, backlog[:8])
	var schedule restartSchedule
	var actual []int
	for index, unsentSize := range samples {
		if schedule.isDue(unsentSize) {
			actual = append(actual, index)
		}
	}
	if expected := []int{2, 6, 14, 30, 36, 40}; !slices.Equal(actual, expected) {
		t.Errorf("restarts at the samples %v, expected %v", actual, expected)
	}
}
