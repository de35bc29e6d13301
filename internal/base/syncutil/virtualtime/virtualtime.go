// Package virtualtime runs tests in a synctest bubble without crashing the race detector.
//
// Go 1.26 runs a bubble's expired timers on whichever thread sets or reads them,
// and gives all those threads one race context. Two at once corrupt it, and the
// test binary ends with SIGSEGV. With one processor they cannot overlap. The
// detector still finds races, because it needs no simultaneous accesses.
package virtualtime

import (
	"runtime"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/hulvane/epilog/internal/base/testutil"
)

// processorMutex is held while GOMAXPROCS is reduced.
var processorMutex sync.Mutex

// RunTest is synctest.Test, on one processor if the race detector is enabled.
func RunTest(t *testing.T, test func(*testing.T)) {
	t.Helper()
	if testutil.IsRaceDetectorEnabled() {
		processorMutex.Lock()
		defer processorMutex.Unlock()
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	}
	synctest.Test(t, test) //nolint:forbidigo // This is the one permitted call.
}
