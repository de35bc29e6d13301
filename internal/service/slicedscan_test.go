package service_test

import (
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/service/servicetest"
	"github.com/hulvane/epilog/internal/store/chunk"
)

// Each scan yields the processor at each record, so without a bound all of them would be running at once.
func TestFewScansCompeteForTheProcessorAtOnce(t *testing.T) {
	const keyCount, valueSize = 40, 32 << 10
	node := servicetest.Start(t, servicetest.Options{})
	for index := range keyCount {
		node.CommitOps(kv.Op{Kind: kv.Put, Key: fmt.Append(nil, "data/", index), Value: make([]byte, valueSize)})
	}
	scanCount := 32 * runtime.GOMAXPROCS(0)
	scans := map[string]func(*service.Read, func()) error{
		"records": func(read *service.Read, visit func()) error {
			return read.ScanRecords(kv.Range{}, func(*chunk.Record) bool { visit(); return true })
		},
		"items": func(read *service.Read, visit func()) error {
			return read.Scan(kv.Range{}, func(kv.Item) bool { visit(); return true })
		},
		"reverse": func(read *service.Read, visit func()) error {
			return read.ScanReverse(kv.Range{}, func(kv.Item) bool { visit(); return true })
		},
	}
	for name, scan := range scans {
		var runningCount, runningSum, visitCount atomic.Int64
		var group sync.WaitGroup
		for range scanCount {
			read, err := node.Service.OpenRead(t.Context(), node.Admin, &service.ReadOptions{})
			testutil.RequireNoError(t, err)
			group.Go(func() {
				defer read.Release()
				if err := scan(&read, func() {
					runningSum.Add(runningCount.Add(1))
					visitCount.Add(1)
					for start := time.Now(); time.Since(start) < 100*time.Microsecond; {
						runtime.Gosched()
					}
					runningCount.Add(-1)
				}); err != nil {
					t.Error(err)
				}
			})
		}
		group.Wait()
		if mean := runningSum.Load() / visitCount.Load(); mean > int64(scanCount)/2 {
			t.Errorf("%s: %d of %d scans were running on average, expected at most half", name, mean, scanCount)
		}
	}
}
