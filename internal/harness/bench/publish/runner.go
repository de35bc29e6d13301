package publish

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/harness/bench/driver"
	"github.com/hulvane/epilog/internal/harness/bench/driver/epilog"
	"github.com/hulvane/epilog/internal/harness/bench/host"
	"github.com/hulvane/epilog/internal/harness/bench/plan"
	"github.com/hulvane/epilog/internal/harness/bench/workload"
	"github.com/hulvane/epilog/internal/model/requestid"
)

const (
	// maxWritesInFlight covers 400 ms of the largest burst. Further writes wait, which counts toward their latency.
	maxWritesInFlight = 8192
	// maxSendDelay is how late a write of a burst may be sent. A later one counts as not accepted.
	maxSendDelay  = 250 * time.Millisecond
	retryInterval = 50 * time.Millisecond
	writeTimeout  = 30 * time.Second
	// startupTimeout covers the election, the transfer of the leadership, and every site's first contact.
	startupTimeout = time.Minute
)

// runner runs the cases on the writer's host.
type runner struct {
	config  host.Config
	options Options
	start   time.Time
	voter   plan.Node
	// The two loads have tokens of their own. replicaClient reads the results.
	ratedClient, burstClient, replicaClient driver.Client
	requestIDs                              requestid.Generator

	mutex  sync.Mutex
	record WriterRecord
}

func (r *runner) getTime() time.Duration { return time.Since(r.start) }

func (r *runner) addMeasurement(measurement Measurement) {
	r.config.Logger.Info("measured", "case", measurement.Name,
		"duration", (measurement.End - measurement.Start).Round(time.Millisecond))
	r.record.Measurements = append(r.record.Measurements, measurement)
}

// runCommand runs epilog as the administrator, and returns its standard output.
func (r *runner) runCommand(ctx context.Context, arguments ...string) (string, error) {
	command := epilog.BuildClientCommand(ctx, r.config.Deployment, r.voter, arguments...)
	var errorOutput bytes.Buffer
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("epilog %s: %w: %.2000s%.2000s", strings.Join(arguments, " "), err, &errorOutput, output)
	}
	return strings.TrimSpace(string(output)), nil
}

func (r *runner) runCases(ctx context.Context) error {
	if err := r.prepareCluster(ctx); err != nil {
		return err
	}
	defer r.startAdmissionSampler(ctx)()
	r.measureSteadyLoad(ctx)
	for _, selected := range benchmarkCases {
		if slices.Contains(r.options.Cases, selected.name) {
			if err := selected.run(ctx, r, selected.name); err != nil {
				return fmt.Errorf("case %s: %w", selected.name, err)
			}
		}
	}
	syncutil.Sleep(ctx, settleDuration)
	// The cases have checked the content at one replica. This shows that the others have the same.
	arguments := []string{"verify"}
	for _, node := range r.config.Plan.Nodes {
		if !slices.Contains(r.options.Excluded, node.Name) {
			arguments = append(arguments, "--site", node.Name)
		}
	}
	_, err := r.runCommand(ctx, arguments...)
	return err
}

// prepareCluster makes the local voter the leader, so that runs do not differ by which voter won the first election.
func (r *runner) prepareCluster(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, startupTimeout)
	defer cancel()
	administrator := r.config.System.Connect(r.voter)
	defer administrator.Close()
	for {
		if status, err := administrator.GetStatus(ctx); err == nil && status.IsLeader {
			break
		}
		err := administrator.(driver.LeadershipTaker).TakeLeadership(ctx)
		if !syncutil.Sleep(ctx, time.Second/2) {
			return fmt.Errorf("make %s the leader: %w", r.voter.Name, errors.Join(ctx.Err(), err))
		}
	}
	for name, client := range map[string]*driver.Client{"rated": &r.ratedClient, "burst": &r.burstClient} {
		secret, err := r.runCommand(ctx, "token", "create", name, "--yes",
			"--write", "blocklist/", "--write", "ratelimit/", "--write", "route/")
		if err != nil {
			return err
		}
		*client = epilog.ConnectWithToken(r.config.Deployment, r.voter, secret)
	}
	_, err = r.runCommand(ctx, "wait", "1") // Every site serves the first index once it is ready.
	return err
}

// startLoad offers load in an open loop. isTimed says whether its one-key writes count in the latencies.
// stop returns when every write has its outcome.
func (r *runner) startLoad(ctx context.Context, client driver.Client, load workload.Load, isTimed bool) (stop func()) {
	scheduleContext, cancel := context.WithCancel(ctx)
	var scheduler sync.WaitGroup
	scheduler.Go(func() {
		var inFlight errgroup.Group
		inFlight.SetLimit(maxWritesInFlight)
		phases := []workload.Phase{{Start: r.getTime(), End: math.MaxInt64, Load: load}}
		for transaction := range workload.GenerateSchedule(r.config.Plan.Dataset, phases) {
			if !syncutil.Sleep(scheduleContext, transaction.ScheduledAt-r.getTime()) {
				break
			}
			inFlight.Go(func() error {
				r.commitTransaction(ctx, client, transaction, load.IsAboveRated(), isTimed)
				return nil
			})
		}
		_ = inFlight.Wait() // Every task returns nil.
	})
	return func() {
		cancel()
		scheduler.Wait()
	}
}

func (r *runner) commitTransaction(
	ctx context.Context, client driver.Client, transaction workload.Transaction, isBurst, isTimed bool,
) {
	write := Write{
		ScheduledAt: transaction.ScheduledAt, ChangeCount: len(transaction.Changes), IsBurst: isBurst,
		IsTimed: isTimed && len(transaction.Changes) == 1,
	}
	if write.IsUnsent = isBurst && r.getTime()-transaction.ScheduledAt > maxSendDelay; !write.IsUnsent {
		ctx, cancel := context.WithTimeout(ctx, writeTimeout)
		defer cancel()
		requestID, ops := r.requestIDs.GenerateID(), host.BuildOps(r.config.Plan.Dataset, transaction)
		for {
			var err error
			write.Index, err = client.Write(ctx, requestID, ops)
			write.IsRefused = write.IsRefused || errors.Is(err, driver.ErrOverloaded)
			if err == nil || isBurst && write.IsRefused || !syncutil.Sleep(ctx, retryInterval) {
				break
			}
		}
		write.AnsweredAt = r.getTime()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.record.Writes = append(r.record.Writes, write)
}
