package transport

import (
	"bytes"
	"testing"
)

// FuzzReassembleFrame checks that, in any order of arrival, only the halves of one frame are joined.
func FuzzReassembleFrame(f *testing.F) {
	f.Add([]byte{1, 2, 4, 3, 5, 5 + 2*reassemblySlotCount, 6, 6 + 2*reassemblySlotCount})
	f.Fuzz(func(t *testing.T, counters []byte) {
		var s session
		var hasArrived [256]bool
		for _, counter := range counters {
			if hasArrived[counter] || counter == 0 {
				continue // The replay window rejects it.
			}
			hasArrived[counter] = true
			frameType, firstCounter := byte(frameFirstHalf), counter
			if counter%2 == 0 {
				frameType, firstCounter = frameSecondHalf, counter-1
			}
			frame := s.reassembleFrame([]byte{frameType, counter}, uint64(counter))
			if frame != nil && !bytes.Equal(frame, []byte{firstCounter, firstCounter + 1}) {
				t.Fatalf("packet %d completed the frame %v", counter, frame)
			}
		}
	})
}
