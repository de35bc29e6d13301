package publish

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/base/fsutil"
	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/harness/bench/clocksync"
	"github.com/hulvane/epilog/internal/harness/bench/driver/epilog"
	"github.com/hulvane/epilog/internal/harness/bench/host"
	"github.com/hulvane/epilog/internal/harness/bench/plan"
	"github.com/hulvane/epilog/internal/harness/bench/record"
)

const recordExtension = ".publish"

// HostRecord is what one host has observed. Its times count from the start of the run, on its own clock.
type HostRecord struct {
	ClockSamples []clocksync.Sample
	// Arrivals holds, by replica name, when the replica first served each index, in ascending order.
	Arrivals map[string][]record.Progress
	// Writer is nil except on the writer's host.
	Writer *WriterRecord
}

// WriterRecord is the result of the cases.
type WriterRecord struct {
	Measurements []Measurement
	Writes       []Write
	Admissions   []record.AdmissionSample
}

// Measurement is one timed command, or one period of load.
type Measurement struct {
	Name          string
	Start, End    time.Duration
	IsPublication bool
}

// Write is the outcome of one scheduled transaction.
type Write struct {
	ScheduledAt, AnsweredAt time.Duration
	// Index is 0 unless the write committed.
	Index       uint64
	ChangeCount int
	// IsTimed marks the one-key writes whose latency is reported. IsRefused is set if any attempt got "overloaded".
	IsTimed, IsBurst, IsRefused, IsUnsent bool
}

// RunHost starts the host's nodes at startTime, and writes its record file when it has stopped them. The writer's
// host does that after the cases, and the others when ctx ends. Nodes that host.Preload has not prepared start empty.
func RunHost(ctx context.Context, config host.Config, options Options, startTime time.Time) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	now := time.Now()
	start := now.Add(startTime.Sub(now)) // Unlike startTime, it has a monotonic reading.
	syncutil.Sleep(ctx, time.Until(start))

	hostRecord := HostRecord{Arrivals: map[string][]record.Progress{}}
	var tasks sync.WaitGroup
	if err := host.StartClockSync(ctx, config, start, &tasks, &hostRecord.ClockSamples); err != nil {
		return err
	}
	errCrashed := errors.New("a server has crashed")
	nodes := config.Plan.GetHostNodes(config.HostIndex)
	var mutex sync.Mutex
	for _, node := range nodes {
		if err := epilog.PrepareEmptyNode(ctx, config.Deployment, node); err != nil {
			return err
		}
		server, err := host.StartServer(config.System.BuildCommand(node), config.GetNodeDirectory(node),
			func(err error) { cancel(fmt.Errorf("%w: %s: %w", errCrashed, node.Name, err)) })
		if err != nil {
			return err
		}
		defer server.Kill()
		if node.Role == plan.Replica {
			tasks.Go(func() {
				arrivals := observeArrivals(ctx, config, node, start)
				mutex.Lock()
				defer mutex.Unlock()
				hostRecord.Arrivals[node.Name] = arrivals
			})
		}
	}

	var err error
	if config.HostIndex == config.Plan.WriterHostIndex {
		// The limit of an emulated host sizes its servers. The writers stand for clients on machines of their own.
		runtime.GOMAXPROCS(runtime.NumCPU())
		r := &runner{config: config, options: options, start: start, voter: nodes[0]}
		r.replicaClient = config.System.Connect(nodes[len(nodes)-1])
		err, hostRecord.Writer = r.runCases(ctx), &r.record
		cancel(nil)
	}
	<-ctx.Done()
	tasks.Wait()
	if cause := context.Cause(ctx); errors.Is(cause, errCrashed) {
		err = cause
	}
	return errors.Join(err, writeRecord(config, hostRecord))
}

func observeArrivals(ctx context.Context, config host.Config, node plan.Node, start time.Time) []record.Progress {
	client := config.System.Connect(node)
	defer client.Close()
	arrivals := []record.Progress{{}}
	for syncutil.Sleep(ctx, retryInterval) {
		// A failure shows as late arrivals.
		_ = client.WatchProgress(ctx, func(index uint64) {
			if index > arrivals[len(arrivals)-1].Index {
				arrivals = append(arrivals, record.Progress{At: time.Since(start), Index: index})
			}
		})
	}
	return arrivals
}

func writeRecord(config host.Config, hostRecord HostRecord) error {
	var content bytes.Buffer
	err := errors.Join(gob.NewEncoder(&content).Encode(hostRecord), os.MkdirAll(config.OutputDirectory, 0o755))
	if err != nil {
		return err
	}
	name := fmt.Sprintf("host-%04d%s", config.HostIndex, recordExtension)
	return fsutil.WriteFileAtomic(filepath.Join(config.OutputDirectory, name), content.Bytes(), 0o644)
}

// ReadRecords returns the record files in directory.
func ReadRecords(directory string) (records []HostRecord, err error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != recordExtension {
			continue
		}
		content, err := os.ReadFile(filepath.Join(directory, entry.Name()))
		if err != nil {
			return nil, err
		}
		var hostRecord HostRecord
		if err := gob.NewDecoder(bytes.NewReader(content)).Decode(&hostRecord); err != nil {
			return nil, fmt.Errorf("decode %s: %w", entry.Name(), err)
		}
		records = append(records, hostRecord)
	}
	return records, err
}
