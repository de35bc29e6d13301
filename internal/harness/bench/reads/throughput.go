package reads

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hulvane/epilog/internal/harness/bench/plan"
)

const (
	// clientCount requests are in flight, or pipelinedClientCount larger ones.
	clientCount, pipelinedClientCount = 128, 32
	pipelineDepth, multiKeyCount      = 32, 16
)

type throughputCase struct {
	name    string
	systems []string
	measure measureFunc
}

func listThroughputCases() (cases []throughputCase) {
	add := func(name string, measure measureFunc, peers ...string) {
		cases = append(cases, throughputCase{name, append(peers, Epilog), measure})
	}
	for _, keys := range []distribution{uniform, skewed, absent} {
		add("get32-"+string(keys), loopClients(pipelinedClientCount, keys, connectForGets(pipelineDepth)), Valkey)
		add("get1-"+string(keys), loopClients(clientCount, keys, connectForGets(1)), Valkey)
		add("range-"+string(keys), measureRanges(keys), Etcd)
	}
	add("mget16", loopClients(pipelinedClientCount, skewed, connectForMGets), Valkey)
	add("http-get", loopClients(clientCount, skewed, connectForHTTPGets))
	add("read16", loopClients(pipelinedClientCount, skewed, connectForReads), Etcd)
	add("scan100", loopClients(pipelinedClientCount, uniform, connectForShortScans), Etcd)
	add("scan1m", measureLongScan, Etcd)
	add("watchers", measureWatchers)
	for _, depth := range []int{1, pipelineDepth} {
		add(fmt.Sprint("valkey-benchmark", depth), measureWithValkeyBenchmark(depth), Valkey)
	}
	return cases
}

func (b *benchmark) measureThroughputs(ctx context.Context) error {
	for _, coreCount := range b.CoreCounts {
		if err := b.measureRestarts(ctx, coreCount); err != nil {
			return err
		}
		for _, selected := range listThroughputCases() {
			targets := b.selectTargets(selected.name, selected.systems...)
			if err := assignCores(ctx, targets, coreCount); err != nil {
				return err
			}
			if err := b.runRounds(ctx, selected.name, coreCount, targets, selected.measure); err != nil {
				return err
			}
		}
	}
	return nil
}

func (b *benchmark) measureRestarts(ctx context.Context, coreCount int) error {
	const caseName = "restart"
	targets := b.selectTargets(caseName, Epilog, Valkey, Etcd)
	for range b.RoundCount {
		for _, measured := range targets {
			result, err := measured.restartReplica(ctx, coreCount)
			if err != nil {
				return err
			}
			b.results.addSample(rowKey{caseName, measured.Plan.System, coreCount}, result)
		}
	}
	return nil
}

// assignCores restarts the measured nodes that have another number of cores, and
// warms them up: a new process takes a page fault for each part of a mapped file.
func assignCores(ctx context.Context, targets []*target, coreCount int) error {
	var restarts errgroup.Group
	for _, measured := range targets {
		restarts.Go(func() error {
			if measured.warmCoreCount == coreCount {
				return measured.loadPageCache(measured.replica)
			}
			_, err := measured.restartReplica(ctx, coreCount)
			measured.warmCoreCount = coreCount
			if err != nil {
				return err
			}
			return measured.warmUp(ctx)
		})
	}
	return restarts.Wait()
}

func (t *target) warmUp(ctx context.Context) error {
	connect := connectForGets(pipelineDepth)
	if t.Plan.System == Etcd {
		connect = connectForShortScans
	}
	err := t.loadPageCache(t.replica)
	if err == nil {
		_, err = loopClients(pipelinedClientCount, uniform, connect)(ctx, t)
	}
	return err
}

// loadPageCache reads the files of node. Some hosts evict pages that were idle during
// other cases, even with free memory.
func (t *target) loadPageCache(node plan.Node) error {
	buffer := make([]byte, 1<<20)
	return filepath.WalkDir(t.GetDataDirectory(node), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			var file *os.File
			for file, err = os.Open(path); err == nil; {
				_, err = file.Read(buffer)
			}
			file.Close()
		}
		if errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist) { // The node removes obsolete files.
			return nil
		}
		return err
	})
}

// exchangeFunc sends one request or pipeline, and verifies the answer.
type exchangeFunc func() (keyCount int, err error)

// connectFunc returns one client, whose connection lasts until ctx ends.
type connectFunc func(ctx context.Context, measured *target, keys *keySource) (exchangeFunc, error)

// loopClients measures a closed loop of count clients, after a short unmeasured start.
func loopClients(count int, keys distribution, connect connectFunc) measureFunc {
	return func(ctx context.Context, measured *target) (sample, error) {
		total := sample{elapsed: measured.benchmark.Duration}
		start := time.Now().Add(total.elapsed / 10)
		var mutex sync.Mutex
		clients, ctx := errgroup.WithContext(ctx)
		for range count {
			clients.Go(func() error {
				var own sample
				exchange, err := connect(ctx, measured, measured.newKeySource(keys))
				for sentAt := time.Since(start); err == nil && sentAt < total.elapsed && ctx.Err() == nil; {
					var keyCount int
					keyCount, err = exchange()
					answeredAt := time.Since(start)
					if 0 <= answeredAt && answeredAt < total.elapsed {
						own.keyCount += uint64(keyCount)
						own.latency.AddDuration(answeredAt-sentAt, 1)
					}
					sentAt = answeredAt
				}
				mutex.Lock()
				defer mutex.Unlock()
				total.merge(own)
				return err
			})
		}
		err := clients.Wait()
		return total, err
	}
}
