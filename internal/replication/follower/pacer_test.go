package follower

import (
	"context"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil/virtualtime"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block"
)

func TestFrameIntervalFollowsASustainedWakeUpDelay(t *testing.T) {
	t.Parallel()
	repeatDelay := func(milliseconds time.Duration, count int) []time.Duration {
		return slices.Repeat([]time.Duration{milliseconds * time.Millisecond}, count)
	}
	tests := []struct {
		name        string
		delays      []time.Duration
		streamCount int
		expected    time.Duration
	}{
		{"idle host", repeatDelay(3, 100), maxResponseCount, 0},
		{"two pauses", append(repeatDelay(3, 100), repeatDelay(5000, 2)...), 11, 0},
		{"busy host", repeatDelay(8, 16), 11, minFrameInterval},
		{"busy host with one stream", repeatDelay(20, 16), 1, 0},
		{"saturated host", repeatDelay(1000, 16), 11, maxFrameInterval},
		{"just after a shortage", append(repeatDelay(1000, 16), repeatDelay(0, 20)...), 11, maxFrameInterval},
		{"10 s after a shortage", append(repeatDelay(1000, 16), repeatDelay(0, 100)...), 11, 0},
	}
	for _, test := range tests {
		var estimator intervalEstimator
		var interval time.Duration
		for _, delay := range test.delays {
			interval = estimator.addSample(delay, test.streamCount)
		}
		if interval != test.expected {
			t.Errorf("%s: interval = %v, expected %v", test.name, interval, test.expected)
		}
	}
}

// timedWriter records the longest silence before a write.
type timedWriter struct {
	writtenAt  time.Time
	maxSilence time.Duration
}

func (w *timedWriter) Write(data []byte) (int, error) {
	w.writtenAt, w.maxSilence = time.Now(), max(w.maxSilence, time.Since(w.writtenAt))
	return io.Discard.Write(data)
}

func TestPacedStreamBoundsItsDelayAndItsSilence(t *testing.T) {
	const blockCount, blockInterval = 100, 20 * time.Millisecond
	for _, interval := range []time.Duration{0, minFrameInterval, maxFrameInterval} {
		virtualtime.RunTest(t, func(t *testing.T) {
			n, blocks := newScopedNode(t), sealBlocks(blockCount)
			n.source.pacer.interval.Store(int64(interval))
			ctx, cancel := context.WithTimeout(t.Context(), 2*blockCount*blockInterval)
			defer cancel()
			startTime := time.Now()
			go func() {
				for _, next := range blocks {
					time.Sleep(blockInterval)
					testutil.RequireNoError(t, n.Store.Apply(next))
				}
			}()
			output, position, frameCount := &timedWriter{writtenAt: startTime}, block.Origin, 0
			_ = n.source.followLog(ctx, output, &position, func(head block.Position) error { // It ends with ctx.
				if delay := time.Since(startTime) - time.Duration(position.Sequence+1)*blockInterval; delay > interval {
					t.Errorf("block %d has waited %v, expected at most %v", position.Sequence+1, delay, interval)
				}
				position, frameCount = head, frameCount+1
				_, err := output.Write(nil)
				return err
			})
			// The first frame is sent at once, and the blocks begin and end within an interval.
			maxFrameCount := int(blockCount*blockInterval/max(interval, blockInterval)) + 3
			if position.Sequence != blockCount || frameCount > maxFrameCount || output.maxSilence > statusInterval {
				t.Errorf("interval %v: %d blocks in %d frames with a silence of %v, expected %d in at most %d and %v",
					interval, position.Sequence, frameCount, output.maxSilence, blockCount, maxFrameCount,
					statusInterval)
			}
		})
	}
}
