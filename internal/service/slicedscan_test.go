package service_test

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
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

// A read that ends with its context has waited for a slot, so this also shows that each of them takes turns.
func TestEveryLongReadEndsWithItsCaller(t *testing.T) {
	const keyCount = 40_000
	node, prefix := servicetest.Start(t, servicetest.Options{}), []byte("data/")
	keys, puts := kv.PrefixRange(prefix), make([]kv.Op, keyCount)
	for number := range puts {
		puts[number] = kv.Op{Kind: kv.Put, Key: fmt.Appendf(nil, "data/%05d", number), Value: []byte("1")}
	}
	node.CommitOps(puts...)
	ops := kv.ConcatOps([]kv.Op{kv.DeletePrefix(kv.User, prefix)}, puts, []kv.Op{versions.BuildMarkOp(prefix)})
	_, err := node.Service.Write(t.Context(), node.Admin, &txn.Request{
		Publication: &txn.Publication{Prefix: prefix, IsComplete: true, Intent: &txn.Intent{}},
		Ops:         ops,
	})
	testutil.RequireNoError(t, err)
	// The canary has only the last key, so its scans pass all others without a result.
	node.StartRollout("data/", puts[keyCount-1])
	for name, use := range map[string]func(*service.Read) error{
		"records": func(read *service.Read) error {
			return read.ScanRecords(keys, func(*chunk.Record) bool { return false })
		},
		"items":   func(read *service.Read) error { return read.Scan(keys, func(kv.Item) bool { return false }) },
		"reverse": func(read *service.Read) error { return read.ScanReverse(keys, func(kv.Item) bool { return true }) },
		"existence": func(read *service.Read) error {
			_, err := read.HasKeys(keys)
			return err
		},
		"rollout status": func(read *service.Read) error {
			list, err := read.ListRollouts(prefix, 0)
			return cmp.Or(err, node.Service.AddRolloutEvidence(t.Context(), read, &list, 0))
		},
		"check": func(read *service.Read) error {
			request := &txn.Request{Publication: &txn.Publication{Prefix: prefix, IsComplete: true}}
			request.Ops = ops
			return read.CheckPublication(t.Context(), request, nil)
		},
	} {
		for _, test := range []struct {
			isCanceled  bool
			minDuration time.Duration
			expected    errcode.Code
		}{{false, 0, ""}, {true, time.Hour, ""}, {true, 0, errcode.Overloaded}} {
			service.SetMinScanDuration(t, test.minDuration)
			ctx, cancel := context.WithCancel(t.Context())
			options := service.ReadOptions{Site: service.SiteOption{Name: "canary"}}
			read, err := node.Service.OpenRead(ctx, node.Admin, &options)
			testutil.RequireNoError(t, err)
			if test.isCanceled {
				cancel()
			}
			if err := use(&read); errcode.Of(err) != test.expected {
				t.Errorf("%s with %+v: error = %v", name, test, err)
			}
			read.Release()
			cancel()
		}
	}
	testutil.RequireNoError(t, node.Store.CheckIntegrity())
}
