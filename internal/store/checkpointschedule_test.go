package store

import (
	"testing"
	"time"
)

func TestRisingDeltaLoadReleasesCheckpointsGradually(t *testing.T) {
	const nodeCount, chunkCount, chunkSize = 100, 100, 3 << 20
	countReleasedChunks := func(load float64) (count int) {
		for node := range nodeCount {
			schedule := checkpointSchedule{jitterFraction: float64(node) / nodeCount, baseSize: chunkCount * chunkSize}
			for writtenCount := range int64(chunkCount) {
				if load >= schedule.getLoadLimit(writtenCount*chunkSize) {
					count++
				}
			}
		}
		return count
	}
	previousCount := 0
	for load := 0.99; load < 2; load += 0.01 {
		count := countReleasedChunks(load)
		if maxCount := nodeCount * chunkCount * 3 / 100; count-previousCount > maxCount {
			t.Fatalf("load %.2f released %d chunks at once, expected at most %d", load, count-previousCount, maxCount)
		}
		previousCount = count
	}
	if previousCount != nodeCount*chunkCount {
		t.Errorf("load 2 released %d chunks, expected all %d", previousCount, nodeCount*chunkCount)
	}
}

func TestPacedCheckpointEndsWellWithinRetention(t *testing.T) {
	const chunkSize = 1 << 20
	for _, chunkCount := range []int64{1, 300, 3000, 30_000} {
		duration := checkpointSchedule{
			baseSize: chunkCount * chunkSize,
		}.getWriteDuration(chunkSize) * time.Duration(chunkCount)
		if duration <= 0 || duration > DefaultRetention/4 {
			t.Errorf("%d MiB take %v, expected at most %v", chunkCount, duration, DefaultRetention/4)
		}
	}
}
