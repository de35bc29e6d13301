package consensus

import (
	"strings"
	"syscall"
	"testing"

	"github.com/hulvane/epilog/internal/base/fsutil"
	"github.com/hulvane/epilog/internal/base/fsutil/powerloss"
)

// TestRewriteSurvivesEachFailedCall fails each system call of a rewrite, alone and with all later ones.
func TestRewriteSurvivesEachFailedCall(t *testing.T) {
	d := createTestDisk(t)
	d.appendEntries(3, 100)
	for _, isLasting := range []bool{false, true} {
		for failedNumber, callCount := 1, 0; callCount >= failedNumber-1; failedNumber++ {
			d.needsRewrite, callCount = true, 0
			var panicValue any // The runtime could not print it while its calls are intercepted.
			flush := func() {
				defer func() { panicValue = recover() }()
				_ = d.flushWrites()
			}
			powerloss.InjectErrors(t, flush,
				func(call powerloss.Call, _ func() []string) syscall.Errno {
					if !strings.HasPrefix(call.Path, d.directory) {
						return 0
					}
					if callCount++; callCount == failedNumber || isLasting && callCount > failedNumber {
						return syscall.EIO
					}
					return 0
				})
			if panicValue != nil {
				t.Fatalf("the failure of call %d causes a panic: %v", failedNumber, panicValue)
			}
			d.appendEntries(1, 100)
		}
	}
	d.assertRecoversLog()
}

func TestFailedCallLeavesTheLogToBeReadAgain(t *testing.T) {
	d := createTestDisk(t)
	requireNoError(t, d.Close())
	for errno, failsOpen := range map[syscall.Errno]bool{
		syscall.ENFILE: true, syscall.EMFILE: true, syscall.ENOMEM: true, syscall.EIO: false, syscall.EUCLEAN: false,
	} {
		for _, suffix := range []string{snapshotFileName, ".wal"} {
			var opened *disk
			var state DiskState
			var err error
			powerloss.InjectErrors(t, func() { opened, state, err = openDisk(d.getPaths()) },
				func(call powerloss.Call, _ func() []string) syscall.Errno {
					if strings.HasSuffix(call.Path, suffix) {
						return errno
					}
					return 0
				})
			if err == nil {
				requireNoError(t, opened.Close())
			}
			if fsutil.IsTransient(err) != failsOpen || isFailedCall(state.Damage) == failsOpen {
				t.Errorf("%v on %s: error %v and damage %v, expected failsOpen = %t", errno, suffix, err, state.Damage,
					failsOpen)
			}
		}
	}
}
