package overlay_test

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/store"
	"github.com/hulvane/epilog/internal/store/chunk"
	"github.com/hulvane/epilog/internal/store/overlay"
	"github.com/hulvane/epilog/internal/store/watch"
)

// benchmarkKeyCount is the number of keys under each of "block/" and "other/".
const benchmarkKeyCount = 1_000_000

func buildAddress(number int) netip.Addr {
	return netip.AddrFrom4([4]byte{10, byte(number >> 16), byte(number >> 8), byte(number)})
}

func buildPut(prefix string, number int, version string) kv.Op {
	return kv.Op{
		Key: buildAddress(number).AppendTo([]byte(prefix)), IsPublished: true,
		Value: fmt.Appendf(nil, `{"action":"deny","rule":%d,"version":%q,"source":"feed-%d"}`, number, version, number%7),
	}
}

// startLoadedNode returns the node of site "fra", whose keys are all in chunks.
func startLoadedNode(b *testing.B) *testNode {
	n := startNode(b)
	n.service.SetSite(overlay.Site{Name: "fra", IsNode: true})
	for _, prefix := range []string{"block/", "other/"} {
		ops := make([]kv.Op, benchmarkKeyCount)
		for i := range ops {
			ops[i] = buildPut(prefix, i, "old")
		}
		n.commitStaged(ops)
	}
	n.writeCheckpoint()
	return n
}

// startRollout shows "fra" another value for one key in stride under "block/".
func (n *testNode) startRollout(id system.OverlayID, stride int) *system.Overlay {
	record := &system.Overlay{
		ID: id, Kind: system.OverlayRollout, State: system.OverlayActive, Prefix: []byte("block/"),
		Selectors: []system.Selector{"site=fra"},
	}
	ops := []kv.Op{record.BuildPutOp()}
	for i := 0; i < benchmarkKeyCount; i += stride {
		ops = append(ops, id.BuildEntryOp(new(buildPut("block/", i, "new"))))
	}
	n.commitStaged(ops)
	n.writeCheckpoint()
	return record
}

func (n *testNode) abortRollout(record *system.Overlay) {
	record.State = system.OverlayAborted
	n.commitOps(record.BuildPutOp())
}

// runReads times each kind of read under prefix, with the opening of its state.
func (n *testNode) runReads(b *testing.B, name, prefix string) {
	const keyMask = 1<<18 - 1
	random, keys, addresses := rand.New(rand.NewPCG(1, 0)), make([][]byte, keyMask+1), make([]netip.Addr, keyMask+1)
	for i := range keys {
		addresses[i] = buildAddress(random.IntN(benchmarkKeyCount))
		keys[i] = addresses[i].AppendTo([]byte(prefix))
	}
	lookups, prefixBytes, ctx := make([]store.Lookup, store.MaxBatchSize), []byte(prefix), b.Context()
	runKind := func(kind string, use func(read service.Read, i int) error) {
		b.Run(kind+"/"+name, func(b *testing.B) {
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				read, err := n.service.OpenRead(ctx, service.LocalReader, &service.ReadOptions{})
				if err == nil {
					err = use(read, i)
				}
				if err != nil {
					b.Fatal(err)
				}
			}
		})
	}
	runKind("get", func(read service.Read, i int) error {
		_, _, found, err := read.Get(keys[i&keyMask])
		if !found {
			b.Fatalf("key %q is missing", keys[i&keyMask])
		}
		return err
	})
	runKind("batch", func(read service.Read, i int) error {
		for j := range lookups {
			lookups[j].Key = keys[(i*len(lookups)+j)&keyMask]
		}
		return read.GetBatch(lookups)
	})
	runKind("cidr", func(read service.Read, i int) error {
		_, _, err := read.MatchCIDR(prefixBytes, addresses[i&keyMask])
		return err
	})
	runKind("scan1000", func(read service.Read, i int) error {
		count := 0
		return read.ScanRecords(kv.Range{Start: keys[i&keyMask], End: kv.PrefixRange(prefixBytes).End},
			func(*chunk.Record) bool {
				count++
				return count < 1000
			})
	})
}

// BenchmarkReads compares reads without any overlay, outside a rollout's prefix, and inside one that changes 1% or
// all of 1,000,000 keys.
func BenchmarkReads(b *testing.B) {
	n := startLoadedNode(b)
	n.runReads(b, "none", "other/")
	sparse := n.startRollout(1, 100)
	n.runReads(b, "outside", "other/")
	n.runReads(b, "inside-1%", "block/")
	n.abortRollout(sparse)
	n.startRollout(2, 1)
	n.runReads(b, "inside-all", "block/")
}

// BenchmarkAbort times an abort of 1,000,000 staged keys, from its block until a point read has the old value, and
// until a watcher has every change. It also times the first watcher's check that a completion changes nothing.
func BenchmarkAbort(b *testing.B) {
	n := startLoadedNode(b)
	record, old := n.startRollout(1, 1), buildPut("block/", benchmarkKeyCount/2, "old")
	runAborts := func(name string, observe func(b *testing.B)) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				record.State = system.OverlayActive // A leader never does this. It saves staging the entries again.
				n.commitOps(record.BuildPutOp())
				b.StartTimer()
				n.abortRollout(record)
				observe(b)
			}
		})
	}
	runAborts("read", func(b *testing.B) {
		read := n.openRead("fra", 0)
		if stored, _, _, err := read.Get(old.Key); string(stored.Decode()) != string(old.Value) {
			b.Fatalf("value after the abort = %q, %v", stored.Decode(), err)
		}
	})
	defer b.Run("completion-watch", func(b *testing.B) {
		record.State = system.OverlayFinished
		n.commitOps(record.BuildPutOp())
		record.State = system.OverlayApplied
		ops := []kv.Op{record.BuildPutOp()}
		for i := range benchmarkKeyCount {
			ops = append(ops, buildPut("block/", i, "new"))
		}
		n.commitStaged(ops)
		b.ResetTimer()
		if counts := n.countChanges("fra", n.chain.Head.Index-1); len(counts) > 0 {
			b.Fatalf("the watch has the operation counts %v, expected none", counts)
		}
	})
	runAborts("watch", func(b *testing.B) {
		options := store.WatchOptions{FromIndex: n.chain.Head.Index, Site: overlay.Site{Name: "fra"}}
		watcher, err := n.store.Watch(options)
		if err != nil {
			b.Fatal(err)
		}
		defer watcher.Close()
		events, _, err := watcher.Next(b.Context())
		opCount := 0
		if len(events) == 1 {
			err = events[0].VisitOps(b.Context(), func(*kv.Op, watch.ValueParts) bool {
				opCount++
				return true
			})
		}
		if opCount != benchmarkKeyCount || err != nil {
			b.Fatalf("the watch has %d operations and the error %v, expected %d", opCount, err, benchmarkKeyCount)
		}
	})
}
