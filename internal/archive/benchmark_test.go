package archive

import (
	"bytes"
	"cmp"
	"context"
	"flag"
	"fmt"
	"io"
	"iter"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/archive/objectstore"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
)

var (
	benchmarkLocation = flag.String("location", "", "archive of BenchmarkHistory, which fills it if it is empty")
	benchmarkDuration = flag.Duration("log-duration", time.Minute, "how much log BenchmarkHistory archives")
	benchmarkLatency  = flag.Duration("latency", 0, "delay that BenchmarkHistory adds to each request")
)

const (
	changesPerBlock, blockInterval = 60, 20 * time.Millisecond // 3,000 changes a second.
	benchmarkKeyCount              = 10_000_000
)

func formatBenchmarkKey(number uint64) []byte { return fmt.Appendf(nil, "rules/%d", number) }

// drawBenchmarkBlocks returns the blocks of one second. Half of the changes are uniform and half follow Zipf's law.
// The values are short, so that a day fits in 15 GB. With longer ones a page has more bytes and fewer changes.
func drawBenchmarkBlocks(second uint64) (drafts []*block.Draft) {
	const blockCount = uint64(time.Second / blockInterval)
	random := rand.New(rand.NewPCG(second, 0))
	zipf := rand.NewZipf(random, 1.1, 1, benchmarkKeyCount-1)
	for sequence := second * blockCount; sequence < (second+1)*blockCount; sequence++ {
		body := &block.Body{Transactions: make([]block.Transaction, changesPerBlock)}
		for i := range body.Transactions {
			number := random.Uint64N(benchmarkKeyCount)
			if i%2 == 0 {
				number = zipf.Uint64()
			}
			put := kv.Op{Key: formatBenchmarkKey(number), Value: fmt.Append(nil, "backend-", random.Uint32N(1000))}
			body.Transactions[i] = block.Transaction{Modifies: true, Author: "deploy-bot", Ops: []kv.Op{put}}
		}
		now := blocktest.NewChain().Time + int64(sequence)*int64(blockInterval)
		previous := block.Position{History: 1, Sequence: sequence, Index: 1 + sequence*changesPerBlock}
		drafts = append(drafts, block.NewDraft(previous, 1, block.NewStamp(now, now), body))
		drafts[len(drafts)-1].Compress()
	}
	return drafts
}

// fillArchive passes the blocks through the archiver's own segments and indexes.
func fillArchive(b *testing.B, archive *Archive) {
	testutil.RequireNoError(b, archive.objects.Prepare(b.Context()))
	logger := slog.New(slog.DiscardHandler)
	receiver := &logReceiver{Archiver: NewArchiver(archive, Config{Logger: logger}), head: block.Origin}
	index := &indexer{archive: archive, logger: logger, indexed: map[kind]block.Position{}}
	for minute := range uint64(*benchmarkDuration / time.Minute) {
		seconds := make([]uint64, 60)
		for i := range seconds {
			seconds[i] = 60*minute + uint64(i)
		}
		draw := func(_ context.Context, second uint64) ([]*block.Draft, error) {
			return drawBenchmarkBlocks(second), nil
		}
		drafts, _ := mapConcurrently(b.Context(), seconds, draw)
		for _, draft := range slices.Concat(drafts...) {
			next := draft.Seal(receiver.head.Hash, blocktest.Key{})
			if receiver.builder.endsBefore(next, 5*time.Second, 0) {
				testutil.RequireNoError(b, receiver.flush(b.Context()))
			}
			testutil.RequireNoError(b, receiver.builder.addBlock(next))
			receiver.head = next.Position()
		}
		testutil.RequireNoError(b, index.writeIndexes(b.Context(), *receiver.end.Load()))
	}
	testutil.RequireNoError(b, receiver.flush(b.Context()))
}

// meteredStore counts and delays the reads of a Store.
type meteredStore struct {
	objectstore.Store
	requestCount, readSize atomic.Int64
}

func (m *meteredStore) Open(ctx context.Context, name string, offset, size int64) (io.ReadCloser, error) {
	m.requestCount.Add(1)
	m.readSize.Add(size)
	time.Sleep(*benchmarkLatency)
	return m.Store.Open(ctx, name, offset, size)
}

func (m *meteredStore) List(ctx context.Context, directory, startAfter string) iter.Seq2[string, error] {
	m.requestCount.Add(1)
	time.Sleep(*benchmarkLatency)
	return m.Store.List(ctx, directory, startAfter)
}

// BenchmarkHistory finds the changes of keys of different heat, and checks each against the generator.
func BenchmarkHistory(b *testing.B) {
	archive, err := Open(cmp.Or(*benchmarkLocation, b.TempDir()))
	testutil.RequireNoError(b, err)
	if tables, _ := archive.listTables(b.Context(), block.Position{}); len(tables) == 0 {
		fillArchive(b, archive)
	}
	for _, test := range []struct {
		name  string
		key   uint64
		limit int
	}{
		{"absent", benchmarkKeyCount, 0}, {"usual", 7_654_321, 0}, {"busy", 3_000, 0}, {"busiest-limit-20", 0, 20},
	} {
		b.Run(test.name, func(b *testing.B) {
			metered := &meteredStore{Store: archive.objects}
			query := Query{Key: formatBenchmarkKey(test.key), Limit: test.limit, NeedsValues: true}
			var history *History
			for b.Loop() {
				history, err = (&Archive{objects: metered}).FindChanges(b.Context(), query)
				testutil.RequireNoError(b, err)
			}
			for _, change := range history.Changes {
				requireGeneratedChange(b, query.Key, &change)
			}
			b.ReportMetric(float64(len(history.Changes)), "changes")
			b.ReportMetric(float64(metered.requestCount.Load())/float64(b.N), "requests/op")
			b.ReportMetric(float64(metered.readSize.Load())/1e6/float64(b.N), "MB/op")
		})
	}
}

func requireGeneratedChange(b *testing.B, key []byte, change *Change) {
	const changesPerSecond = changesPerBlock * uint64(time.Second/blockInterval)
	number := change.Index - 2
	draft := drawBenchmarkBlocks(number / changesPerSecond)[number%changesPerSecond/changesPerBlock]
	body, err := draft.Seal(block.Hash{}, blocktest.Key{}).DecodeBody()
	testutil.RequireNoError(b, err)
	op := body.Transactions[number%changesPerBlock].Ops[0]
	if !bytes.Equal(op.Key, key) || !bytes.Equal(op.Value, change.value) {
		b.Fatalf("index %d has put %q to %q, and the archive reports %q", change.Index, op.Key, op.Value, change.value)
	}
}
