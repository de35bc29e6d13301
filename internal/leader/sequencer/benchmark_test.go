package sequencer

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/store"
)

// startRunner returns a function that commits ops through a Runner on a real store,
// whose blocks apply commitLatency after they are proposed.
func startRunner(b *testing.B, commitLatency time.Duration) func(ops ...kv.Op) error {
	logger := slog.New(slog.DiscardHandler)
	opened, err := store.Open(store.Options{Directory: b.TempDir(), Retention: time.Hour, Voter: true, Logger: logger})
	testutil.RequireNoError(b, err)
	type proposal struct {
		*block.Block
		commitTime time.Time
	}
	proposals := make(chan proposal, 1<<16)
	admin := system.Token{Name: "admin", SecretHash: system.HashSecret(adminSecret), Admin: true}
	runner := NewRunner(Config{
		Settings: Settings{
			Signer:               blocktest.Key{},
			CheckpointInterval:   time.Hour,
			MaxLogBytesPerSecond: 1 << 30,
			MaxKeysPerSecond:     1 << 30,
			Genesis:              system.Genesis{Tokens: []system.Token{admin}},
		},
		Store: opened, Logger: logger,
		GetVoterSet: func() system.VoterSet { return system.VoterSet{} },
		Propose: func(_ uint64, proposed *block.Block) error {
			proposals <- proposal{proposed, time.Now().Add(commitLatency)}
			return nil
		},
	})
	var group sync.WaitGroup
	group.Go(func() {
		defer close(proposals)
		_ = runner.Run(b.Context()) // It returns nil.
	})
	group.Go(func() {
		for next := range proposals {
			time.Sleep(time.Until(next.commitTime))
			if err := opened.Apply(next.Block); err != nil {
				b.Error(err)
			}
		}
	})
	b.Cleanup(func() {
		group.Wait()
		opened.Close()
	})
	runner.SetLeadership(1, true)
	testutil.WaitUntil(b, "the Runner leads", runner.IsLeading)
	return func(ops ...kv.Op) error {
		ctx, cancel := context.WithTimeout(b.Context(), 10*time.Second)
		defer cancel()
		_, err := runner.Write(ctx, &txn.Request{Token: adminSecret, Ops: ops})
		return err
	}
}

func buildKeyOps(kind kv.OpKind, count int) []kv.Op {
	ops := make([]kv.Op, count)
	for i := range ops {
		ops[i] = kv.Op{Kind: kind, Key: fmt.Appendf(nil, "app/%07d", i)}
	}
	return ops
}

// BenchmarkBacklog offers 15,000 writes/s for 4 s at a commit latency of 100 ms.
func BenchmarkBacklog(b *testing.B) {
	const writesPerSecond, writeCount = 15_000, 60_000
	for _, name := range []string{"puts", "deletes", "versioned puts"} {
		b.Run(name, func(b *testing.B) {
			commitOps, ops := startRunner(b, 100*time.Millisecond), buildKeyOps(kv.Put, writeCount)
			switch name {
			case "deletes":
				testutil.RequireNoError(b, commitOps(ops...))
				ops = buildKeyOps(kv.Delete, writeCount)
			case "versioned puts":
				testutil.RequireNoError(b, commitOps(versions.BuildMarkOp([]byte("app/"))))
			}
			var group sync.WaitGroup
			var committedCount atomic.Int64
			latencies, firstTime := make([]time.Duration, writeCount), time.Now()
			for i, op := range ops {
				startTime := firstTime.Add(time.Duration(i) * time.Second / writesPerSecond)
				time.Sleep(time.Until(startTime))
				group.Go(func() {
					if commitOps(op) == nil {
						committedCount.Add(1)
					}
					latencies[i] = time.Since(startTime)
				})
			}
			group.Wait()
			slices.Sort(latencies)
			b.ReportMetric(100*float64(committedCount.Load())/writeCount, "%committed")
			b.ReportMetric(float64(latencies[writeCount*99/100].Milliseconds()), "p99-ms")
		})
	}
}

// BenchmarkPut measures the cost of a plain put with 32 writers for each core.
func BenchmarkPut(b *testing.B) {
	commitOps, ops := startRunner(b, 0), buildKeyOps(kv.Put, 100_000)
	var nextIndex atomic.Int64
	b.SetParallelism(32)
	b.ResetTimer()
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			if err := commitOps(ops[int(nextIndex.Add(1))%len(ops)]); err != nil {
				b.Error(err)
			}
		}
	})
}

// BenchmarkPutBesideScanOfDeletedKeys measures a put while another client repeats the
// deletion of a prefix whose 900,000 keys were deleted individually.
func BenchmarkPutBesideScanOfDeletedKeys(b *testing.B) {
	commitOps := startRunner(b, 0)
	for _, kind := range []kv.OpKind{kv.Put, kv.Delete} {
		testutil.RequireNoError(b, commitOps(buildKeyOps(kind, 900_000)...))
	}
	var isStopping atomic.Bool
	var group sync.WaitGroup
	group.Go(func() {
		for !isStopping.Load() {
			if err := commitOps(kv.DeletePrefix(kv.User, []byte("app/"))); err != nil {
				b.Error(err)
			}
		}
	})
	for b.Loop() {
		testutil.RequireNoError(b, commitOps(blocktest.Put("other", "1")))
	}
	isStopping.Store(true)
	group.Wait()
}
