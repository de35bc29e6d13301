package store

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/checkpoint"
)

var (
	benchmarkKeyCount  = flag.Int("store.keys", 200_000, "keys in the benchmarks' store; the reference size is 4000000")
	benchmarkValueSize = flag.Int("store.value-size", 700, "mean value size in the benchmarks")
)

// changesPerBlock gives the reference rate of 3,000 changes/s at one block per 10 ms.
const changesPerBlock = 30

func openBenchmarkStore(b *testing.B, directory string) *Store {
	s, err := Open(Options{Directory: directory})
	requireNoError(b, err)
	return s
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// readAnonymousMiB returns 0 on systems other than Linux.
func readAnonymousMiB() (size float64) {
	status, _ := os.ReadFile("/proc/self/status")
	_, line, _ := strings.Cut(string(status), "RssAnon:")
	_, _ = fmt.Sscan(line, &size)
	return size / 1024
}

// BenchmarkCheckpointCycle measures a store at its worst: with the changes of a
// whole checkpoint period, 45% of the key count, in the delta.
func BenchmarkCheckpointCycle(b *testing.B) {
	b.Run("zipf-writes", func(b *testing.B) { runCheckpointCycle(b, (*workload).drawZipf) })
	b.Run("uniform-writes", func(b *testing.B) { runCheckpointCycle(b, (*workload).drawUniform) })
}

func runCheckpointCycle(b *testing.B, drawWritten func(*workload) int) {
	load, directory := newWorkload(*benchmarkKeyCount, *benchmarkValueSize), b.TempDir()
	requireNoError(b, Create(directory, block.Origin, load.chain.Time, load.yieldItems))
	s := openBenchmarkStore(b, directory)
	defer func() { s.Close() }()

	var applyTime, longestApply time.Duration
	blockCount := load.keyCount * 45 / 100 / changesPerBlock
	for i := range blockCount {
		next := load.sealPuts(changesPerBlock, func() int { return drawWritten(load) }, i == blockCount-1)
		startedAt := time.Now()
		requireNoError(b, s.Apply(next))
		longestApply = max(longestApply, time.Since(startedAt))
		s.sortNewKeys()
		applyTime += time.Since(startedAt)
	}
	b.Logf("apply and sort: %v per change, longest Apply %v, %.0f MiB anonymous, %+v",
		applyTime/time.Duration(blockCount*changesPerBlock), longestApply, readAnonymousMiB(), s.Stats())

	b.Run("get-zipf", func(b *testing.B) { runReads(b, s, load.drawZipf, "") })
	b.Run("get-uniform", func(b *testing.B) { runReads(b, s, load.drawUniform, "") })
	b.Run("get-miss", func(b *testing.B) { runReads(b, s, load.drawUniform, "?") })
	b.Run("scan-100", func(b *testing.B) { runScans(b, s, load, 100) })
	b.Run("scan-quarter", func(b *testing.B) { runScans(b, s, load, load.keyCount/4) })
	requireNoError(b, s.Close())
	b.Run("restart", func(b *testing.B) {
		for b.Loop() {
			requireNoError(b, openBenchmarkStore(b, directory).Close())
		}
	})

	s = openBenchmarkStore(b, directory)
	startedAt := time.Now()
	s.sortNewKeys()
	b.Logf("sorting after a restart: %v", time.Since(startedAt))
	cpuTime := readCPUTime()
	requireNoError(b, writeCheckpoints(b.Context(), s))
	b.Logf("unpaced checkpoint: %v, CPU %v", s.Stats().LastCheckpointDuration, readCPUTime()-cpuTime)
}

// runReads acquires a view for each read, and copies the value. A suffix makes every read a miss.
func runReads(b *testing.B, s *Store, drawNumber func() int, suffix string) {
	numbers := make([]int32, 1<<23)
	for i := range numbers {
		numbers[i] = int32(drawNumber())
	}
	for range s.Acquire().Scan(kv.User, kv.Range{}) {
		continue // Maps every page.
	}
	b.ResetTimer()
	b.RunParallel(func(parallel *testing.PB) {
		key, copied := make([]byte, 0, 256), make([]byte, 0, 4096)
		for i := rand.IntN(len(numbers)); parallel.Next(); i++ {
			key = append(appendWorkloadKey(key[:0], int(numbers[i%len(numbers)])), suffix...)
			view := s.Acquire()
			value, _, found := view.Get(key)
			copied = value.AppendTo(copied[:0])
			view.Release()
			if found != (suffix == "") {
				b.Errorf("Get(%s) found = %v", key, found)
				return
			}
		}
	})
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds()/1e6, "Mreads/s")
}

func runScans(b *testing.B, s *Store, load *workload, length int) {
	for b.Loop() {
		first, count := load.random.IntN(load.keyCount-length), 0
		for range s.Acquire().Scan(kv.User, kv.Range{
			Start: appendWorkloadKey(nil, first), End: appendWorkloadKey(nil, first+length),
		}) {
			count++
		}
		if count != length {
			b.Fatalf("scanned %d keys, expected %d", count, length)
		}
	}
}

// BenchmarkRealTimeApply reports the cores that a running store uses at one block per 10 ms.
func BenchmarkRealTimeApply(b *testing.B) {
	for _, test := range []struct{ changeCount, watcherCount int }{
		{changesPerBlock, 0}, {10 * changesPerBlock, 0}, {changesPerBlock, 10_000},
	} {
		b.Run(fmt.Sprintf("changes=%d/watchers=%d", 100*test.changeCount, test.watcherCount), func(b *testing.B) {
			load, s := newWorkload(*benchmarkKeyCount, *benchmarkValueSize), openBenchmarkStore(b, b.TempDir())
			var watchers sync.WaitGroup
			defer watchers.Wait()
			defer s.Close()
			startMaintenance(b, s)
			for range test.watcherCount {
				watcher, err := s.Watch(WatchOptions{
					Range: kv.PrefixRange(appendWorkloadKey(nil, load.drawUniform())[:22]),
				})
				watchers.Go(func() {
					for err == nil {
						_, _, err = watcher.Next(b.Context())
					}
				})
			}
			blocks := make([]*block.Block, b.N)
			for i := range blocks {
				blocks[i] = load.sealPuts(test.changeCount, load.drawZipf, false)
			}
			b.ResetTimer()
			cpuTime, ticks := readCPUTime(), time.Tick(10*time.Millisecond)
			for _, next := range blocks {
				<-ticks
				requireNoError(b, s.Apply(next))
			}
			b.ReportMetric(float64(readCPUTime()-cpuTime)/float64(b.Elapsed()), "cores")
		})
	}
}

// BenchmarkImport loads an empty store with the largest staged transactions, in
// scattered key order, and marks a checkpoint whenever the store asks for one.
func BenchmarkImport(b *testing.B) {
	const opsPerFragment, scatteringPrime = 400, 2654435761
	for b.Loop() {
		load, s := newWorkload(*benchmarkKeyCount, *benchmarkValueSize), openBenchmarkStore(b, b.TempDir())
		startMaintenance(b, s)
		var longestCommit time.Duration
		var peakMemory, checkpointCount float64
		for number := 0; number < load.keyCount; {
			reference := block.StagedReference{ID: uint64(number)}
			for end := min(load.keyCount,
				number+min(kv.MaxTransactionOps, kv.MaxTransactionSize/(40+load.meanValueSize))); number < end; {
				fragment := block.Fragment{StagingID: reference.ID, Ops: load.drawPuts(opsPerFragment, func() int {
					number++
					return number * scatteringPrime % load.keyCount
				})}
				reference.FragmentCount, reference.Hash = reference.FragmentCount+1, fragment.ExtendHash(reference.Hash)
				requireNoError(b, s.Apply(load.chain.SealBody(&block.Body{Fragments: []block.Fragment{fragment}})))
			}
			isCheckpoint := s.NeedsCheckpoint()
			if isCheckpoint {
				checkpointCount++
			}
			commit := load.chain.SealBody(&block.Body{
				Transactions: []block.Transaction{{Modifies: true, Staged: &reference}}, Checkpoint: isCheckpoint,
			})
			startedAt := time.Now()
			requireNoError(b, s.Apply(commit))
			longestCommit, peakMemory = max(longestCommit, time.Since(startedAt)), max(peakMemory, readAnonymousMiB())
		}
		b.ReportMetric(b.Elapsed().Seconds(), "readable-s")
		for s.Stats().IsCheckpointPending {
			requireNoError(b, s.CheckIntegrity())
			time.Sleep(maintenanceInterval)
		}
		b.ReportMetric(longestCommit.Seconds()*1e3, "longest-commit-ms")
		b.ReportMetric(peakMemory, "anonymous-MiB")
		b.ReportMetric(checkpointCount, "checkpoints")
		requireNoError(b, s.Close())
	}
}

// BenchmarkPastRead reads one key at a quarter of a checkpoint period that no retained view reaches.
func BenchmarkPastRead(b *testing.B) {
	load, directory := newWorkload(*benchmarkKeyCount, *benchmarkValueSize), b.TempDir()
	requireNoError(b, Create(directory, block.Origin, load.chain.Time, load.yieldItems))
	s := openStore(b, Options{Directory: directory, Voter: true, layout: checkpoint.DefaultLayout})
	const blockCount = 6000 // One minute.
	for i := range blockCount {
		requireNoError(b, s.Apply(load.sealPuts(changesPerBlock, load.drawUniform, i == blockCount-1)))
	}
	requireNoError(b, writeCheckpoints(b.Context(), s))
	for b.Loop() {
		s.history.expireViews(time.Now().Add(retainedViewMaxAge))
		_, err := s.AcquireAt(b.Context(), s.Head().Index/4, kv.KeyRange(appendWorkloadKey(nil, 7)))
		requireNoError(b, err)
	}
}
