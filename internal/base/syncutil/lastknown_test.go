package syncutil

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil/virtualtime"
)

func TestLastKnownOutlastsAReadThatHangs(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		var known LastKnown[int]
		resumed, readCount := make(chan struct{}), 0
		read := func() int {
			if readCount++; readCount == 2 {
				<-resumed
			}
			return readCount
		}
		requireResult := func(expected int, isExpectedCurrent bool) {
			t.Helper()
			if value, isCurrent := known.Get(time.Second, read); value != expected || isCurrent != isExpectedCurrent {
				t.Errorf("result = %d, %t; expected %d, %t", value, isCurrent, expected, isExpectedCurrent)
			}
		}
		requireResult(1, true)
		requireResult(1, false)
		requireResult(1, false) // It starts no read.
		close(resumed)
		synctest.Wait()
		requireResult(3, true)
	})
}
