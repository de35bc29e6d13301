package store

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"go/build"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/harness/bench/dataset"
	schedule "github.com/hulvane/epilog/internal/harness/bench/workload"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/checkpoint"
	"github.com/hulvane/epilog/internal/store/codec"
)

var (
	layoutValues   = flag.String("layout.values", "reference", "reference, text, incompressible or tiny")
	layoutUniform  = flag.Bool("layout.uniform", false, "write keys uniformly instead of with the reference skew")
	layoutPatches  = flag.Int("layout.patches", checkpoint.DefaultLayout.MaxPatchCount, "layout.MaxPatchCount")
	layoutPercent  = flag.Int("layout.percent", checkpoint.DefaultLayout.PatchPercent, "layout.PatchPercent")
	layoutRange    = flag.Int("layout.range", checkpoint.DefaultLayout.RangeChunkCount, "Layout.RangeChunkCount")
	layoutYoung    = flag.Int("layout.young", checkpoint.DefaultLayout.YoungPatchCount, "Layout.YoungPatchCount")
	layoutItemSize = flag.Int("layout.item-size", 750, "mean bytes of a key and its value")
	layoutInterval = flag.Duration("layout.interval", time.Minute, "block time between checkpoints")
	layoutDuration = flag.Duration("layout.duration", 10*time.Minute, "block time to run; the second half is measured")
	layoutIDs      = flag.Bool("layout.request-ids", true, "give each transaction a request ID, as the Go client does")
	layoutSmall    = flag.Bool("layout.small", false, "write the small changes of a burst")
	layoutRate     = flag.Int("layout.rate", 0, "changes per second; the default scales 3,000 with store.keys")
)

// layoutRun drives a store with the reference workload in block time, as fast as it can.
type layoutRun struct {
	data dataset.Dataset
	// text, if set, supplies the values in place of data.
	text   []byte
	random *rand.Rand
}

func newLayoutRun(b *testing.B) *layoutRun {
	r := &layoutRun{random: rand.New(rand.NewPCG(1, 2)), data: dataset.Dataset{
		Seed: 1, KeyCount: uint64(*benchmarkKeyCount), MeanItemSize: *layoutItemSize,
		Incompressible: *layoutValues == "incompressible",
	}}
	if *layoutValues == "text" { // The Go distribution's source code.
		root := filepath.Join(build.Default.GOROOT, "src") + "/"
		requireNoError(b, filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
			if content, _ := os.ReadFile(path); strings.HasSuffix(path, ".go") && len(content) < 100<<10 {
				r.text = append(r.text, content...)
			}
			return err
		}))
	}
	return r
}

func (r *layoutRun) replaceValue(value []byte) []byte {
	switch {
	case r.text != nil:
		return r.text[r.random.IntN(len(r.text)-len(value)):][:len(value)]
	case *layoutValues == "tiny":
		return fmt.Append(nil, r.random.IntN(1000))
	}
	return value
}

// createStore writes the initial items with a table like the one that a leader would train.
func (r *layoutRun) createStore(directory string, chain *blocktest.Chain) error {
	var samples [][]byte
	for size := 0; size < codec.SampleSize; {
		id := dataset.NewKeyID(r.random.Uint64N(r.data.KeyCount), dataset.Initial)
		key, value := r.data.AppendKey(nil, id),
			r.replaceValue(r.data.AppendValue(nil, id, 0, r.data.ChooseValueSize(id, 0)))
		value = value[:min(len(value), codec.MaxSampleSize)]
		samples, size = append(samples, key, value), size+len(key)+len(value)
	}
	table := codec.Train(samples)
	return CreateCompressed(directory, chain.Head, block.NewStamp(chain.Time, chain.Time),
		table, func(yield func(kv.Space, kv.Item) bool) {
			for key, value := range r.data.GenerateItems() {
				if !yield(kv.User, kv.Item{Key: key, Value: r.replaceValue(value), ModIndex: 2, CreateIndex: 2}) {
					return
				}
			}
			record := BuildTableOp(table)
			yield(kv.System, kv.Item{Key: record.Key, Value: record.Value, ModIndex: 2, CreateIndex: 2})
		})
}

func (r *layoutRun) buildTransaction(scheduled schedule.Transaction) block.Transaction {
	transaction := block.Transaction{Modifies: true, Author: "automation"}
	if *layoutIDs {
		transaction.RequestDigest = r.random.Uint64()
		transaction.RequestID = fmt.Sprintf("%013x%013x", r.random.Uint64()>>12, r.random.Uint64()>>12)
	}
	for _, change := range scheduled.Changes {
		if *layoutUniform && change.Key.Class() == dataset.Initial {
			change.Key = dataset.NewKeyID(r.random.Uint64N(r.data.KeyCount), dataset.Initial)
		}
		op := kv.Op{Kind: kv.Delete, Key: r.data.AppendKey(nil, change.Key)}
		if change.ValueSize > 0 {
			op.Kind = kv.Put
			op.Value = r.replaceValue(r.data.AppendValue(nil, change.Key, scheduled.Version, change.ValueSize))
		}
		transaction.Ops = append(transaction.Ops, op)
	}
	return transaction
}

// measureReads returns the processor time of a uniform read in nanoseconds. A suffix makes every read a miss.
func (r *layoutRun) measureReads(s *Store, suffix string) float64 {
	const readCount = 500_000
	s.preloadBase(context.Background())
	keys := make([][]byte, readCount)
	for i := range keys {
		id := dataset.NewKeyID(r.random.Uint64N(r.data.KeyCount), dataset.Initial)
		keys[i] = append(r.data.AppendKey(nil, id), suffix...)
	}
	runtime.GC()
	view, startedAt := s.Acquire(), readCPUTime()
	for _, key := range keys {
		view.Get(key)
	}
	return float64(readCPUTime()-startedAt) / readCount
}

func countPageFaults() int64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return usage.Minflt + usage.Majflt
}

// BenchmarkLayout reports what a replica's checkpoints cost in the steady state. Sizes are
// scaled to 4M keys, except with -layout.rate. journal/incremental-checkpoints.md has its results.
func BenchmarkLayout(b *testing.B) {
	const blockInterval, referenceKeyCount, referenceRate = 20 * time.Millisecond, 4e6, 3000
	r, directory, chain := newLayoutRun(b), b.TempDir(), blocktest.NewChain()
	chain.Head = block.Position{History: 2, Sequence: 1, Index: 2}
	requireNoError(b, r.createStore(directory, chain))
	options := Options{Directory: directory, layout: checkpoint.DefaultLayout}
	options.layout.MaxPatchCount, options.layout.PatchPercent = *layoutPatches, *layoutPercent
	options.layout.RangeChunkCount, options.layout.YoungPatchCount = *layoutRange, *layoutYoung
	s, err := Open(options)
	requireNoError(b, err)
	rate := cmp.Or(*layoutRate, int(referenceRate*float64(r.data.KeyCount)/referenceKeyCount))
	scale, compactSize := referenceRate/float64(rate), float64(s.Stats().BaseBytes)

	var markCount, snapshotSize, peakDisk, logSize, writtenSize, faultCount float64
	var sealedUntil, checkpointTime, applyTime time.Duration
	body, nextMark := &block.Body{}, *layoutInterval
	end := *layoutDuration + *layoutInterval - time.Second // The restart replays almost a whole interval.
	phases := []schedule.Phase{{End: end, Load: schedule.Load{ChangesPerSecond: rate, SmallChanges: *layoutSmall}}}
	for scheduled := range schedule.GenerateSchedule(r.data, phases) {
		body.Transactions = append(body.Transactions, r.buildTransaction(scheduled))
		if scheduled.ScheduledAt < sealedUntil+time.Duration(scale*float64(blockInterval)) {
			continue
		}
		chain.Time += int64(scheduled.ScheduledAt - sealedUntil - time.Millisecond)
		sealedUntil, body.Checkpoint = scheduled.ScheduledAt, scheduled.ScheduledAt >= nextMark
		next, startedAt := chain.SealBody(body), readCPUTime()
		requireNoError(b, s.Apply(next))
		if next.Sequence%uint64(maintenanceInterval/blockInterval) == 0 {
			s.sortNewKeys()
		}
		isMeasured := nextMark > *layoutDuration/2 && nextMark <= *layoutDuration
		if isMeasured {
			applyTime, logSize = applyTime+readCPUTime()-startedAt, logSize+float64(len(next.Bytes())+32)
		}
		if body.Checkpoint {
			before, faults, startedAt := s.Stats(), countPageFaults(), readCPUTime()
			certifyCheckpoint(b, s, chain)
			if stats := s.Stats(); isMeasured {
				written := float64(stats.CheckpointBytes - before.CheckpointBytes)
				checkpointTime += readCPUTime() - startedAt
				markCount, faultCount = markCount+1, faultCount+float64(countPageFaults()-faults)
				writtenSize, snapshotSize = writtenSize+written, snapshotSize+float64(stats.BaseBytes)
				peakDisk = max(peakDisk, float64(before.DiskBytes)+written)
			}
			requireNoError(b, s.trimLog())
			nextMark += *layoutInterval
		}
		body = &block.Body{}
	}
	seconds := markCount * layoutInterval.Seconds()
	b.ReportMetric(writtenSize*scale/seconds*86400/1e9, "checkpoint-GB/day")
	b.ReportMetric(logSize*scale/seconds*86400/1e9, "log-GB/day")
	b.ReportMetric(compactSize*scale/1e6, "compact-MB")
	b.ReportMetric(snapshotSize/markCount*scale/1e6, "snapshot-MB")
	b.ReportMetric(peakDisk*scale/1e6, "peak-disk-MB")
	b.ReportMetric(checkpointTime.Seconds()*1e6/seconds/float64(rate), "checkpoint-µs/change")
	b.ReportMetric(applyTime.Seconds()*1e6/seconds/float64(rate), "apply-µs/change")
	b.ReportMetric(faultCount/seconds/float64(rate), "checkpoint-faults/change")
	b.Log("the last manifest, which must not depend on the build:", s.getSharedView().base.ManifestHash)
	requireNoError(b, s.Close())
	startedAt := readCPUTime()
	s, err = Open(options)
	requireNoError(b, err)
	defer s.Close()
	b.ReportMetric((readCPUTime() - startedAt).Seconds(), "restart-cpu-s")
	b.ReportMetric(r.measureReads(s, ""), "hit-ns")
	b.ReportMetric(r.measureReads(s, "?"), "miss-ns")
}
