// Package host runs one host's part of a plan: its nodes, their faults, their
// observers and read load, and on one host the writer.
//
// Each host calls Preload, and then Run with the common start time. It follows the plan
// alone and writes what it observes as a record file, which package report evaluates
// afterwards.
package host

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/base/fsutil"
	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/harness/bench/clocksync"
	"github.com/hulvane/epilog/internal/harness/bench/driver"
	"github.com/hulvane/epilog/internal/harness/bench/plan"
	"github.com/hulvane/epilog/internal/harness/bench/record"
)

// Config selects one host of a deployment.
type Config struct {
	driver.Deployment
	System    driver.System
	HostIndex int
	// OutputDirectory receives the record files.
	OutputDirectory string
	// SharesClock skips clock estimation, for hosts on the writer's machine.
	SharesClock bool
	// CgroupDirectory is the cgroup under which the nodes with a memory limit get their own. The default
	// is that of this process.
	CgroupDirectory string
	// BuildProbeCommand returns a command that calls probe.ServeProcess. If it is nil, the host has no probe.
	BuildProbeCommand func() *exec.Cmd
	Logger            *slog.Logger
}

// timeline measures time since the start of the run on the monotonic clock.
type timeline struct{ start time.Time }

func (t timeline) now() time.Duration { return time.Since(t.start) }

// sleepUntil reports whether the time at was reached before ctx ended.
func (t timeline) sleepUntil(ctx context.Context, at time.Duration) bool {
	return syncutil.Sleep(ctx, at-t.now())
}

// Run preloads unless Preload has, starts the host's nodes at startTime, follows
// the plan to its end, stops the nodes and writes the record files. If ctx ends
// first, it writes what it has recorded.
func Run(ctx context.Context, config Config, startTime time.Time) error {
	if err := errors.Join(checkStealFaults(ctx, config), os.MkdirAll(config.OutputDirectory, 0o755)); err != nil {
		return err
	}
	if err := ensurePreloaded(ctx, config); err != nil {
		return err
	}
	now := time.Now()
	clock := timeline{now.Add(startTime.Sub(now))}
	if clock.now() > config.Plan.StartupTime {
		return fmt.Errorf("the start time passed %v ago, which exceeds the plan's startup time of %v",
			clock.now().Round(time.Second), config.Plan.StartupTime)
	}
	if !clock.sleepUntil(ctx, 0) {
		return ctx.Err()
	}
	if err := writeMarker(config, ""); err != nil {
		return err
	}
	hostRecord, writerRecord, err := followPlan(ctx, config, clock)
	if err != nil {
		return err
	}
	file := record.File{PlanID: config.Plan.ID, StartTime: startTime.UTC(), Host: hostRecord}
	err = writeRecord(config, fmt.Sprintf("host-%04d", config.HostIndex), file)
	if writerRecord != nil {
		file.Host, file.Writer = nil, writerRecord
		err = errors.Join(err, writeRecord(config, "writer", file))
	}
	return errors.Join(err, ctx.Err())
}

func followPlan(ctx context.Context, config Config, clock timeline) (*record.Host, *record.Writer, error) {
	hasWriter := config.HostIndex == config.Plan.WriterHostIndex
	hostRecord := &record.Host{
		Index: config.HostIndex, SharesClock: config.SharesClock || hasWriter, CoreCount: runtime.NumCPU(),
	}
	runContext, cancel := context.WithDeadline(ctx, clock.start.Add(config.Plan.End()+plan.DrainTime))
	defer cancel()
	var tasks sync.WaitGroup
	if err := StartClockSync(runContext, config, clock.start, &tasks, &hostRecord.ClockSamples); err != nil {
		return nil, nil, fmt.Errorf("open clock socket: %w", err)
	}

	var runners []*nodeRunner
	var clients []driver.Client
	for _, node := range config.Plan.GetHostNodes(config.HostIndex) {
		runner := newNodeRunner(config, node, clock)
		runners = append(runners, runner)
		if !node.Role.IsFollower() {
			clients = append(clients, runner.client)
			tasks.Go(func() { runner.run(runContext) })
		}
	}
	tasks.Go(func() { runFollowers(runContext, runners) })
	tasks.Go(func() { runProbe(runContext, config, clock, hostRecord) })
	startMachineTasks(runContext, config, clock, &tasks, hostRecord, runners[0].reportFailure)
	initialCPU := readOwnCPUTime()
	var writerRecord *record.Writer
	if hasWriter {
		tasks.Go(func() { runners[0].takeLeadership(runContext) })
		steps := make(chan []record.Step, 1)
		go func() { steps <- runners[0].runOperations(runContext) }()
		writerRecord = runWriter(runContext, config.Plan, clients, clock)
		writerRecord.Guarantees, writerRecord.Steps = config.System.GetGuarantees(), <-steps
	}
	tasks.Wait()
	hostRecord.ObserverCPU = readOwnCPUTime() - initialCPU

	hostRecord.Nodes = make([]record.Node, len(runners))
	for i, runner := range runners {
		tasks.Go(func() { hostRecord.Nodes[i] = runner.finish(ctx) })
	}
	tasks.Wait()
	return hostRecord, writerRecord, nil
}

// StartClockSync serves the time since start on the writer's host. On another, it sets samples when ctx has ended.
func StartClockSync(
	ctx context.Context, config Config, start time.Time, tasks *sync.WaitGroup, samples *[]clocksync.Sample,
) error {
	if config.SharesClock {
		return nil
	}
	writerAddress := config.Plan.Hosts[config.Plan.WriterHostIndex].Address
	if config.HostIndex == config.Plan.WriterHostIndex {
		socket, err := net.ListenPacket("udp", plan.FormatListenAddress(writerAddress, config.Plan.BasePort))
		if err == nil {
			tasks.Go(func() { clocksync.ServeTime(ctx, socket, start) })
		}
		return err
	}
	connection, err := net.Dial("udp", net.JoinHostPort(writerAddress, strconv.Itoa(config.Plan.BasePort)))
	if err == nil {
		tasks.Go(func() { *samples = clocksync.CollectSamples(ctx, connection, start) })
	}
	return err
}

func writeRecord(config Config, name string, file record.File) error {
	data, err := record.Encode(file, config.Plan.MaxRecordSize)
	if err != nil {
		return err
	}
	path := filepath.Join(config.OutputDirectory, name+record.Extension)
	config.Logger.Info("writing record", "path", path, "bytes", len(data))
	return fsutil.WriteFileAtomic(path, data, 0o644)
}
