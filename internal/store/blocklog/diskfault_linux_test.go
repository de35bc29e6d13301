package blocklog

import (
	"errors"
	"fmt"
	"math"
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

// A scan would discard everything after the damaged record. This test must not be parallel.
func TestFailedCallOfOpenKeepsTheBlocksAfterADamagedRecord(t *testing.T) {
	blocks, directory := sealBlocks(20), t.TempDir()
	log := openLog(t, directory)
	for _, appended := range blocks {
		requireNoError(t, errors.Join(log.Append(appended), log.Sync()))
	}
	damaged := log.current.Load().sealed[0]
	_, err := damaged.file.WriteAt([]byte("damage"), damaged.getOffset(2))
	requireNoError(t, err)
	for failedNumber, callCount := 1, 1; failedNumber <= callCount; failedNumber++ {
		for _, failedCount := range []int{math.MaxInt, 2, 1, 0} {
			callCount = 0
			powerloss.InjectErrors(t, func() { log, err = Open(directory) },
				func(call powerloss.Call, _ func() []string) syscall.Errno {
					if strings.HasPrefix(call.Path, directory) {
						if callCount++; callCount >= failedNumber && callCount-failedNumber < failedCount {
							return syscall.EIO
						}
					}
					return 0
				})
			if err != nil && failedCount > 0 {
				continue
			}
			requireNoError(t, err)
			if last, _ := log.Last(); last.Sequence != 20 {
				t.Fatalf("call %d failed: last sequence = %d, expected 20", failedNumber, last.Sequence)
			}
			requireNoError(t, log.Close())
		}
	}
}
