package wire

import (
	"bytes"
	"fmt"
	"testing"
	"time"
)

func TestCompressInStepsRoundTrip(t *testing.T) {
	var text, compressed []byte
	for len(text) < 256<<10 {
		text = fmt.Appendf(text, "offset %d;", len(text))
	}
	for _, test := range []struct{ size, expectedPauseCount int }{
		{1, 1}, {255, 1}, {2000, 1}, {64<<10 - 1, 1}, {64 << 10, 1}, {64<<10 + 1, 2}, {256 << 10, 4}, {0, 0},
	} {
		pauseCount := 0
		compressed = CompressInSteps(compressed, text[:test.size], func(time.Duration) { pauseCount++ })
		if actual, err := Decompress(compressed, test.size); err != nil || !bytes.Equal(actual, text[:test.size]) {
			t.Errorf("size %d: Decompress returned %d bytes and error %v, expected the input", test.size, len(actual),
				err)
		}
		if pauseCount != test.expectedPauseCount {
			t.Errorf("size %d: %d pauses, expected %d", test.size, pauseCount, test.expectedPauseCount)
		}
	}
}
