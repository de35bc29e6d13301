package reads

import (
	"cmp"
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/bench/dataset"
	"github.com/hulvane/epilog/internal/bench/host"
	"github.com/hulvane/epilog/internal/bundle"
	"github.com/hulvane/epilog/replica"
)

const (
	maxEmbeddedCoreCount = 8
	// embeddedBatchSize reads are timed together. Verifying a value costs more than
	// reading it, so all are checked for presence and the first for content.
	embeddedBatchSize = 1000
)

func formatEmbeddedCase(keys distribution) string { return "embedded-" + string(keys) }

// measureEmbedded runs the spare replica inside this process. Its replication, key
// generation and the writer share the cores with the reads.
func (b *benchmark) measureEmbedded(ctx context.Context) error {
	selected := slices.DeleteFunc([]distribution{uniform, skewed, absent}, func(keys distribution) bool {
		return len(b.selectTargets(formatEmbeddedCase(keys), Epilog)) == 0
	})
	if len(selected) == 0 {
		return nil
	}
	targets, coreCount := b.selectTargets(formatEmbeddedCase(selected[0]), Epilog), min(maxEmbeddedCoreCount, b.generatorCPUs.count)
	embedded, err := targets[0].openEmbedded(ctx)
	if err != nil {
		return err
	}
	defer embedded.Close()
	if err = pinSelf(ctx, cpuSet{b.generatorCPUs.first, coreCount}); err == nil {
		// The readers never block, so replication and the writer need processors of their own.
		runtime.GOMAXPROCS(coreCount + 2)
		_, err = measureEmbeddedReads(embedded, coreCount, uniform)(ctx, targets[0]) // The warm-up.
	}
	for i := 0; i < len(selected) && err == nil; i++ {
		err = b.runRounds(ctx, formatEmbeddedCase(selected[i]), coreCount, b.RoundCount, targets, measureEmbeddedReads(embedded, coreCount, selected[i]))
	}
	return cmp.Or(err, embedded.Close(), pinSelf(ctx, b.generatorCPUs))
}

func (t *target) openEmbedded(ctx context.Context) (*replica.Replica, error) {
	embedded, err := replica.Open(replica.Config{
		ConfigFile:    filepath.Join(t.GetNodeDirectory(t.getSpareNode()), "bundle", bundle.ConfigFile),
		DataDirectory: t.GetDataDirectory(t.getSpareNode()), Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if err := embedded.WaitReady(ctx); err != nil {
		return nil, cmp.Or(embedded.Close(), err)
	}
	return embedded, nil
}

// measureEmbeddedReads takes a new view for every read, the worst case.
func measureEmbeddedReads(embedded *replica.Replica, readerCount int, keys distribution) measureFunc {
	measure := loopClients(readerCount, keys, func(_ context.Context, _ *target, keys *keySource) (exchangeFunc, error) {
		return func() (int, error) { return embeddedBatchSize, readBatch(embedded, keys) }, nil
	})
	return func(ctx context.Context, measured *target) (sample, error) {
		start, initialCPUTime := time.Now(), host.ReadCPUTime(os.Getpid())
		result, err := measure(ctx, measured)
		result.latency, result.serverCores = nil, (host.ReadCPUTime(os.Getpid())-initialCPUTime).Seconds()/time.Since(start).Seconds()
		return result, err
	}
}

func readBatch(embedded *replica.Replica, keys *keySource) error {
	for i := range embeddedBatchSize {
		view, err := embedded.View()
		if err != nil {
			return err
		}
		id, key := keys.drawKey()
		value, found, err := view.GetByBytes(key)
		if err == nil && (i == 0 || found != (id.Class() == dataset.Initial)) {
			err = value.Borrow(func(data []byte) error { return keys.verifyValue(id, data) })
		}
		if err != nil {
			return err
		}
	}
	return nil
}
