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

	"github.com/hulvane/epilog/internal/cli/bundle"
	"github.com/hulvane/epilog/internal/harness/bench/dataset"
	"github.com/hulvane/epilog/internal/harness/bench/host"
	"github.com/hulvane/epilog/replica"
)

const (
	maxEmbeddedCoreCount = 8
	// embeddedKeyCount reads are timed together. Verifying a value costs more than
	// reading it, so all are checked for presence and the first for content.
	embeddedKeyCount = 1024
)

// embeddedCase reads keys one at a time or, if isBatched is set, multiKeyCount at a time.
type embeddedCase struct {
	name      string
	keys      distribution
	isBatched bool
}

func (b *benchmark) selectEmbeddedCases() (cases []embeddedCase) {
	for _, keys := range []distribution{uniform, skewed, absent} {
		cases = append(cases, embeddedCase{"embedded1-" + string(keys), keys, false},
			embeddedCase{"embedded16-" + string(keys), keys, true})
	}
	return slices.DeleteFunc(cases, func(c embeddedCase) bool { return len(b.selectTargets(c.name, Epilog)) == 0 })
}

// measureEmbedded runs the spare replica inside this process. Its replication, key
// generation and the writer share the cores with the reads.
func (b *benchmark) measureEmbedded(ctx context.Context) error {
	selected := b.selectEmbeddedCases()
	if len(selected) == 0 {
		return nil
	}
	targets, coreCount := b.selectTargets(selected[0].name, Epilog), min(maxEmbeddedCoreCount, b.generatorCPUs.count)
	embedded, err := targets[0].openEmbedded(ctx)
	if err != nil {
		return err
	}
	defer embedded.Close()
	err = cmp.Or(targets[0].loadPageCache(targets[0].getSpareNode()),
		pinSelf(ctx, cpuSet{b.generatorCPUs.first, coreCount}))
	if err == nil {
		// The readers never block, so replication and the writer need processors of their own.
		runtime.GOMAXPROCS(coreCount + 2)
		_, err = measureEmbeddedReads(embedded, coreCount, embeddedCase{keys: uniform})(ctx, targets[0]) // The warm-up.
	}
	for i := 0; i < len(selected) && err == nil; i++ {
		err = b.runRounds(ctx, selected[i].name, coreCount, targets,
			measureEmbeddedReads(embedded, coreCount, selected[i]))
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

// measureEmbeddedReads takes a new view for every call, the worst case.
func measureEmbeddedReads(embedded *replica.Replica, readerCount int, selected embeddedCase) measureFunc {
	measure := loopClients(readerCount, selected.keys,
		func(_ context.Context, _ *target, keys *keySource) (exchangeFunc, error) {
			if selected.isBatched {
				lookups := make([]replica.Lookup, multiKeyCount)
				return func() (int, error) { return embeddedKeyCount, readInBatches(embedded, keys, lookups) }, nil
			}
			return func() (int, error) { return embeddedKeyCount, readSingleKeys(embedded, keys) }, nil
		})
	return func(ctx context.Context, measured *target) (sample, error) {
		start, initialCPUTime := time.Now(), host.ReadCPUTime(os.Getpid())
		result, err := measure(ctx, measured)
		result.latency, result.serverCores = nil,
			(host.ReadCPUTime(os.Getpid())-initialCPUTime).Seconds()/time.Since(start).Seconds()
		return result, err
	}
}

// useValue decodes value, as a real reader would. It verifies a sampled value and an unexpected one.
func (s *keySource) useValue(id dataset.KeyID, value replica.Bytes, found, isSampled bool) error {
	return value.Borrow(func(data []byte) error {
		if isSampled || found != (id.Class() == dataset.Initial) {
			return s.verifyValue(id, data)
		}
		return nil
	})
}

func readSingleKeys(embedded *replica.Replica, keys *keySource) error {
	for i := range embeddedKeyCount {
		view, err := embedded.View()
		if err != nil {
			return err
		}
		id, key := keys.drawKey()
		value, found, err := view.GetByBytes(key)
		if err == nil {
			err = keys.useValue(id, value, found, i == 0)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func readInBatches(embedded *replica.Replica, keys *keySource, lookups []replica.Lookup) error {
	var ids [multiKeyCount]dataset.KeyID
	for start := 0; start < embeddedKeyCount; start += len(ids) {
		for i := range ids {
			id, key := keys.drawKey()
			ids[i], lookups[i].Key = id, append(lookups[i].Key[:0], key...)
		}
		view, err := embedded.View()
		if err == nil {
			err = view.GetBatch(lookups)
		}
		for i, id := range ids {
			if err == nil {
				err = keys.useValue(id, lookups[i].Value, lookups[i].Found, start+i == 0)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}
