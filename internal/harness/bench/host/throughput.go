package host

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/harness/bench/dataset"
	"github.com/hulvane/epilog/internal/harness/bench/driver"
	"github.com/hulvane/epilog/internal/harness/bench/plan"
	"github.com/hulvane/epilog/internal/harness/bench/record"
	"github.com/hulvane/epilog/internal/harness/bench/workload"
	"github.com/hulvane/epilog/internal/model/requestid"
)

// ThroughputOptions describes a closed loop of one-key puts to uniformly random keys.
type ThroughputOptions struct {
	WriterCount int
	// ClientCount clients are shared by the writers. A gRPC client has one connection.
	ClientCount int
	ValueSize   int
	Duration    time.Duration
}

// Throughput is the result of MeasureThroughput.
type Throughput struct {
	WritesPerSecond float64 `json:"writes_per_second"`
	P50Ms           float64 `json:"p50_ms"`
	P99Ms           float64 `json:"p99_ms"`
	// ServerCores is the CPU use of all voters together.
	ServerCores    float64         `json:"server_cores"`
	GeneratorCores float64         `json:"generator_cores"`
	Errors         record.Messages `json:"errors"`
}

// MeasureThroughput starts the host's nodes, writes to their leader as fast as it
// acknowledges, and stops them. The plan's windows are not used.
func MeasureThroughput(ctx context.Context, config Config, options ThroughputOptions) (Throughput, error) {
	if min(options.WriterCount, options.ClientCount) < 1 || options.ValueSize < dataset.MinValueSize ||
		options.Duration <= 0 {
		return Throughput{}, fmt.Errorf("options are %+v, expected positive values and a ValueSize of at least %d",
			options, dataset.MinValueSize)
	}
	if err := Preload(ctx, config); err != nil {
		return Throughput{}, err
	}
	var runners []*nodeRunner
	for _, node := range config.Plan.GetHostNodes(config.HostIndex) {
		runner := newNodeRunner(config, node, timeline{time.Now()})
		runner.startNode()
		defer runner.stopNode()
		defer runner.client.Close()
		runners = append(runners, runner)
	}
	leader, err := waitForLeader(ctx, runners)
	if err != nil {
		return Throughput{}, err
	}

	loop := closedLoop{ThroughputOptions: options, plan: config.Plan}
	for range options.ClientCount {
		client := config.System.Connect(leader.node)
		defer client.Close()
		loop.clients = append(loop.clients, client)
	}
	_, initialIndex, err := leader.client.Read(ctx, nil, 0)
	if err != nil {
		return Throughput{}, err
	}
	result := loop.runWriters(ctx, runners)
	_, finalIndex, err := leader.client.Read(ctx, nil, 0)
	if count := loop.latency.Count(); err == nil && result.Errors.Count == 0 &&
		config.System.GetGuarantees().ExactlyOnce && finalIndex-initialIndex != count {
		err = fmt.Errorf("%w: %d acknowledged writes moved the index from %d to %d", driver.ErrWrongAnswer, count,
			initialIndex, finalIndex)
	}
	return result, err
}

func (l *closedLoop) runWriters(ctx context.Context, runners []*nodeRunner) Throughput {
	initialServerCPU, initialGeneratorCPU := readTotalCPU(runners)
	start := time.Now()
	var writers sync.WaitGroup
	for i := range l.WriterCount {
		writers.Go(func() { l.sendWrites(ctx, start, i) })
	}
	writers.Wait()
	seconds := time.Since(start).Seconds()
	serverCPU, generatorCPU := readTotalCPU(runners)
	return Throughput{
		WritesPerSecond: float64(l.latency.Count()) / seconds,
		P50Ms:           l.latency.GetQuantile(0.5).Seconds() * 1000,
		P99Ms:           l.latency.GetQuantile(0.99).Seconds() * 1000,
		ServerCores:     (serverCPU - initialServerCPU).Seconds() / seconds,
		GeneratorCores:  (generatorCPU - initialGeneratorCPU).Seconds() / seconds,
		Errors:          l.errors,
	}
}

func readTotalCPU(runners []*nodeRunner) (servers, generator time.Duration) {
	for _, runner := range runners {
		if running := runner.process.Load(); running != nil {
			servers += readProcessUsage(running.Pid).cpu
		}
	}
	return servers, readProcessUsage(os.Getpid()).cpu
}

// waitForLeader returns the node that has led for several consecutive polls,
// since leadership may move once just after the first election.
func waitForLeader(ctx context.Context, runners []*nodeRunner) (*nodeRunner, error) {
	const pollInterval, stablePollCount, maxPollCount = 500 * time.Millisecond, 8, 120
	leadingPollCounts := make([]int, len(runners))
	for poll := 0; poll < maxPollCount && syncutil.Sleep(ctx, pollInterval); poll++ {
		for i, runner := range runners {
			if status, err := runner.getStatus(ctx); err != nil || !status.IsLeader {
				leadingPollCounts[i] = 0
				continue
			}
			leadingPollCounts[i]++
			if leadingPollCounts[i] == stablePollCount {
				return runner, nil
			}
		}
	}
	return nil, errors.Join(fmt.Errorf("no stable leader within %v", maxPollCount*pollInterval), ctx.Err())
}

type closedLoop struct {
	ThroughputOptions
	plan        *plan.Plan
	clients     []driver.Client
	lastVersion atomic.Uint64
	requestIDs  requestid.Generator

	mutex   sync.Mutex
	latency record.Histogram
	errors  record.Messages
}

func (l *closedLoop) sendWrites(ctx context.Context, start time.Time, writerIndex int) {
	const keyCount = 1_000_000
	client, random := l.clients[writerIndex%len(l.clients)],
		rand.New(rand.NewPCG(l.plan.Dataset.Seed, uint64(writerIndex)))
	ctx, cancel := context.WithTimeout(ctx, l.Duration+writeAttemptTimeout)
	defer cancel()
	var latency record.Histogram
	for time.Since(start) < l.Duration && ctx.Err() == nil {
		change := workload.Change{
			Key: dataset.NewKeyID(random.Uint64N(keyCount), dataset.Inserted), ValueSize: l.ValueSize,
		}
		transaction := workload.Transaction{Version: l.lastVersion.Add(1), Changes: []workload.Change{change}}
		sentAt := time.Now()
		if _, err := client.Write(ctx, l.requestIDs.GenerateID(), BuildOps(l.plan.Dataset, transaction)); err == nil {
			latency.AddDuration(time.Since(sentAt), 1)
		} else {
			l.mutex.Lock()
			l.errors.Addf("%v", err)
			l.mutex.Unlock()
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.latency.Merge(latency)
}
