package store

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/harness/bench/dataset"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/codec"
	"github.com/hulvane/epilog/internal/store/match"
)

// referenceStore holds the benchmark's reference data, compressed.
type referenceStore struct {
	*Store
	data   dataset.Dataset
	chain  *blocktest.Chain
	random *rand.Rand
}

func openReferenceStore(b *testing.B) *referenceStore {
	r := &referenceStore{
		data:  dataset.Dataset{Seed: 1, KeyCount: uint64(*benchmarkKeyCount), MeanItemSize: 750},
		chain: blocktest.NewChain(), random: rand.New(rand.NewPCG(1, 2)),
	}
	var samples [][]byte
	for range codec.SampleSize / r.data.MeanItemSize {
		op := r.buildPut(r.random.Uint64N(r.data.KeyCount))
		samples = append(samples, op.Key, op.Value)
	}
	directory, table := b.TempDir(), codec.Train(samples)
	requireNoError(b,
		CreateCompressed(directory, block.Origin, block.NewStamp(r.chain.Time, r.chain.Time),
			table, func(yield func(kv.Space, kv.Item) bool) {
				for key, value := range r.data.GenerateItems() {
					yield(kv.User, kv.Item{Key: key, Value: value, ModIndex: 1, CreateIndex: 1})
				}
				yield(kv.System, kv.Item{Key: compressionTableKey, Value: BuildTableOp(table).Value})
			}))
	r.Store = openBenchmarkStore(b, directory)
	b.Cleanup(func() { r.Close() })
	return r
}

func (r *referenceStore) buildPut(row uint64) kv.Op {
	id, version := dataset.NewKeyID(row, dataset.Initial), r.chain.Head.Index
	return kv.Op{
		Key:   r.data.AppendKey(nil, id),
		Value: r.data.AppendValue(nil, id, version, r.data.ChooseValueSize(id, version)),
	}
}

// sealChanges returns blocks of 20 ms with the changes of one checkpoint period: 4.5% of the key count.
func (r *referenceStore) sealChanges(endsInCheckpoint bool) (blocks []*block.Block) {
	for remaining := int(r.data.KeyCount) * 45 / 1000 / (2 * changesPerBlock); remaining > 0; remaining-- {
		ops := make([]kv.Op, 2*changesPerBlock)
		for i := range ops {
			ops[i] = r.buildPut(r.data.DrawRow(r.random))
		}
		blocks = append(blocks, r.chain.SealBody(&block.Body{
			Transactions: []block.Transaction{{Modifies: true, Ops: ops}},
			Checkpoint:   endsInCheckpoint && remaining == 1,
		}))
	}
	return blocks
}

// applyPeriods leaves three patches on most shards, and the changes of a whole period in the delta.
func (r *referenceStore) applyPeriods(b *testing.B) {
	for period := range 4 {
		blocks := r.sealChanges(period < 3)
		cpuTime := readCPUTime()
		for _, next := range blocks {
			requireNoError(b, r.Apply(next))
		}
		r.sortNewKeys()
		applyTime := readCPUTime() - cpuTime
		writePendingCheckpoint(b, r.Store)
		b.Logf("CPU per change: %v to apply and sort; checkpoint %v; %d MB base, %d MB delta",
			applyTime/time.Duration(len(blocks)*2*changesPerBlock), readCPUTime()-cpuTime-applyTime,
			r.Stats().BaseBytes/1e6, r.Stats().DeltaMemoryBytes/1e6)
	}
}

// drawKeys returns keys of class in one allocation, so that reading them costs few cache misses.
func (r *referenceStore) drawKeys(class dataset.Class, isSkewed bool) [][]byte {
	keys, buffer := make([][]byte, 1<<20), make([]byte, 0, 64<<20)
	for i := range keys {
		row, start := r.random.Uint64N(r.data.KeyCount), len(buffer)
		if isSkewed {
			row = r.data.DrawRow(r.random)
		}
		buffer = r.data.AppendKey(buffer, dataset.NewKeyID(row, class))
		keys[i] = buffer[start:]
	}
	return keys
}

// runInParallel calls the result of newRead with consecutive numbers, and reports CPU time per call.
func runInParallel(b *testing.B, name string, newRead func() func(number int)) {
	b.Run(name, func(b *testing.B) {
		cpuTime := readCPUTime()
		b.RunParallel(func(parallel *testing.PB) {
			for read, number := newRead(), rand.IntN(1<<20); parallel.Next(); number++ {
				read(number)
			}
		})
		b.ReportMetric(float64(readCPUTime()-cpuTime)/float64(b.N), "cpu-ns/op")
	})
}

// BenchmarkReferenceReads measures each kind of read of the reference data. A hit includes decoding the value.
func BenchmarkReferenceReads(b *testing.B) {
	r := openReferenceStore(b)
	r.applyPeriods(b)
	view := r.Acquire()
	for range view.ScanRecords(kv.User, kv.Range{}) {
		continue // Maps every page.
	}
	for _, test := range []struct {
		name string
		keys [][]byte
	}{
		{"skewed", r.drawKeys(dataset.Initial, true)}, {"uniform", r.drawKeys(dataset.Initial, false)},
		{"miss", r.drawKeys(dataset.Missing, false)},
	} {
		runInParallel(b, "get-"+test.name, func() func(int) {
			var buffer []byte
			return func(number int) {
				value, _, _ := view.Get(test.keys[number%len(test.keys)])
				buffer = value.AppendTo(buffer[:0])
			}
		})
		runInParallel(b, "batch-"+test.name, func() func(int) {
			buffer, lookups := []byte(nil), make([]Lookup, MaxBatchSize)
			return func(number int) {
				lookups[number%MaxBatchSize].Key = test.keys[number%len(test.keys)]
				if number%MaxBatchSize == 0 {
					view.GetBatch(lookups)
					for i := range lookups {
						buffer = lookups[i].Value.AppendTo(buffer[:0])
					}
				}
			}
		})
	}
	b.Run("scan", func(b *testing.B) {
		for b.Loop() {
			for range view.Scan(kv.User, kv.Range{}) {
				continue
			}
		}
		b.ReportMetric(float64(b.Elapsed())/float64(b.N)/float64(r.data.KeyCount), "ns/item")
	})
	b.Run("restart", func(b *testing.B) {
		requireNoError(b, r.Close())
		for b.Loop() {
			requireNoError(b, openBenchmarkStore(b, r.options.Directory).Close())
		}
	})
}

// BenchmarkCIDRMiss looks up addresses in a blocklist of networks with few or many prefix lengths.
func BenchmarkCIDRMiss(b *testing.B) {
	for name, lengths := range map[string][]int{
		"ipv4/3-lengths":  {16, 24, 32},
		"ipv4/17-lengths": {16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 28, 29, 30, 31, 32},
		"ipv6/4-lengths":  {32, 48, 64, 128},
		"ipv6/17-lengths": {29, 30, 31, 32, 33, 34, 36, 38, 40, 42, 44, 46, 47, 48, 56, 64, 128},
	} {
		random := rand.New(rand.NewPCG(1, 2))
		// Listed addresses have an even second byte, and the others an odd one.
		drawAddress := func(parity byte) netip.Addr {
			octets := make([]byte, map[byte]int{'4': 4, '6': 16}[name[3]])
			for i := range octets {
				octets[i] = byte(random.Uint32())
			}
			octets[1] = octets[1]&^1 | parity
			address, _ := netip.AddrFromSlice(octets)
			return address
		}
		s, chain := openBenchmarkStore(b, b.TempDir()), blocktest.NewChain()
		for period, count := range []int{*benchmarkKeyCount, 3000, 3000, 3000, 3000} {
			ops := make([]kv.Op, count)
			for i := range ops {
				network := netip.PrefixFrom(drawAddress(0), lengths[i%len(lengths)]).Masked()
				ops[i].Key = network.AppendTo([]byte("blocklist/"))
			}
			for part := range slices.Chunk(ops, 10_000) {
				applyOps(b, s, chain, part, false)
			}
			applyOps(b, s, chain, nil, period < 4)
			writePendingCheckpoint(b, s)
		}
		addresses := make([]netip.Addr, 1<<16)
		for i := range addresses {
			addresses[i] = drawAddress(1)
		}
		runInParallel(b, name, func() func(int) {
			return func(number int) {
				if network, found := match.CIDR(s.Acquire(), "blocklist/", addresses[number%len(addresses)]); found {
					b.Errorf("found %v, expected a miss", network)
				}
			}
		})
		requireNoError(b, s.Close())
	}
}

// BenchmarkScanAfterDeletes reads the first key after 600,000 that were deleted one by one.
func BenchmarkScanAfterDeletes(b *testing.B) {
	const deletedCount = 600_000
	s, chain := openBenchmarkStore(b, b.TempDir()), blocktest.NewChain()
	defer s.Close()
	for _, ops := range [][]kv.Op{buildRunOps(kv.Put, 0, deletedCount+1), buildRunOps(kv.Delete, 0, deletedCount)} {
		for part := range slices.Chunk(ops, 10_000) {
			applyOps(b, s, chain, part, false)
		}
		applyOps(b, s, chain, nil, ops[0].Kind == kv.Put)
		writePendingCheckpoint(b, s)
	}
	startedAt := time.Now()
	s.sortNewKeys()
	b.Log("background work:", time.Since(startedAt))
	for b.Loop() {
		for item := range s.Acquire().Scan(kv.User, kv.Range{}) {
			if !bytes.Equal(item.Key, formatNumberedKey(deletedCount)) {
				b.Fatalf("the first key is %s, expected %d", item.Key, deletedCount)
			}
			break
		}
	}
}
