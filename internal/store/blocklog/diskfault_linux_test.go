package blocklog

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/hulvane/epilog/internal/base/fsutil/powerloss"
)

// TestEachDiskCallFails must not be parallel; see powerloss.InjectErrors.
func TestEachDiskCallFails(t *testing.T) {
	blocks := sealBlocks(12)
	for failedNumber := 1; ; failedNumber++ {
		directory := t.TempDir()
		var log *Log
		reopenLog := func() error {
			if log != nil {
				_ = log.Close() // A repeated step closes it twice.
			}
			opened, err := Open(directory)
			if err == nil {
				log, opened.segmentSize = opened, testSegmentSize
				if log.HasSyncFailed() { // Sync reports a failed write of Open.
					return log.Sync()
				}
			}
			return err
		}
		steps := []func() error{reopenLog}
		for _, next := range blocks {
			steps = append(steps, func() error { return log.Append(next) })
		}
		steps = append(steps, func() error {
			err := log.Sync()
			if err != nil && log.syncError != nil {
				if log.Sync() == nil {
					t.Errorf("call %d: Sync succeeded after a failed fsync", failedNumber)
				}
				return errors.Join(err, reopenLog())
			}
			return err
		}, reopenLog, func() error { return log.Trim(5, distantFuture) }, func() error { return log.TruncateAfter(8) },
			reopenLog)

		var failed powerloss.Call
		var firstError, secondError error
		callCount := 0
		powerloss.InjectErrors(t, func() {
			for _, step := range steps {
				if err := step(); err != nil {
					firstError, secondError = err, errors.Join(secondError, step())
				}
			}
		}, func(call powerloss.Call, _ func() []string) syscall.Errno {
			if strings.HasPrefix(call.Path, directory) {
				if callCount++; callCount == failedNumber {
					failed = call
					return syscall.EIO
				}
			}
			return 0
		})
		t.Run(fmt.Sprint(failedNumber, failed.Name), func(t *testing.T) {
			isChange := failed.Name == "write" || failed.Name == "sync" || failed.Name == "truncate"
			if isChange && firstError == nil && !strings.HasSuffix(failed.Path, indexSuffix) {
				t.Errorf("the failure of %v was not reported", failed)
			}
			requireNoError(t, secondError)
			checkContent(t, log, blocks[3:8]) // Block 4 shares its file with block 5.
			requireNoError(t, log.Close())
		})
		if callCount < failedNumber {
			return
		}
	}
}
