package reads

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hulvane/epilog/internal/bench/dataset"
	"github.com/hulvane/epilog/internal/bench/driver"
)

const (
	// latencyReadsPerSecond is one site's share of 6 million reads per second.
	latencyReadsPerSecond  = 6700
	latencyCoreCount       = 2
	latencyConnectionCount = 8
	// shortRetention makes the leader mark checkpoints back to back.
	shortRetention = "--log-retention=5s"
)

func (b *benchmark) measureLatencies(ctx context.Context) error {
	for _, selected := range []struct {
		name       string
		systems    []string
		roundCount int
		activity   activityFunc
	}{
		{"latency-apply", []string{Epilog, Valkey}, b.RoundCount, waitForDuration},
		{"latency-snapshot", []string{Epilog}, 1, waitForSnapshot},
		{"latency-checkpoint", []string{Epilog}, 1, waitForCheckpoint},
	} {
		targets := b.selectTargets(selected.name, selected.systems...)
		err := assignCores(ctx, targets, latencyCoreCount)
		if err == nil && len(targets) > 0 && selected.name == "latency-checkpoint" {
			err = targets[0].shortenRetention(ctx)
		}
		if err == nil {
			err = b.runRounds(ctx, selected.name, latencyCoreCount, selected.roundCount, targets, measureLatencyDuring(selected.activity))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// activityFunc returns when the background work that a case is about has ended.
type activityFunc func(ctx context.Context, measured *target) (note string, err error)

func waitForDuration(ctx context.Context, measured *target) (string, error) {
	select {
	case <-ctx.Done():
	case <-time.After(measured.benchmark.Duration):
	}
	return "", ctx.Err()
}

// waitForSnapshot starts an empty replica, and waits until it serves reads.
func waitForSnapshot(ctx context.Context, measured *target) (string, error) {
	spare := measured.getSpareNode()
	if err := os.RemoveAll(measured.GetDataDirectory(spare)); err != nil {
		return "", err
	}
	if err := measured.restartNode(spare, measured.benchmark.otherNodeCPUs); err != nil {
		return "", err
	}
	defer measured.stopNode(spare)
	start := time.Now()
	if err := measured.waitForIndex(ctx, spare, 1); err != nil {
		return "", err
	}
	status, err := measured.reader.GetStatus(ctx)
	return fmt.Sprintf("served %d MB in %.0f s", status.Counters[driver.BytesServed]/1e6, time.Since(start).Seconds()), err
}

func (t *target) shortenRetention(ctx context.Context) error {
	if _, err := t.restartReplica(ctx, latencyCoreCount, shortRetention); err != nil {
		return err
	}
	if err := t.warmUp(ctx); err != nil {
		return err
	}
	if err := t.restartNode(t.primary, t.benchmark.otherNodeCPUs, shortRetention); err != nil {
		return err
	}
	return t.waitUntilCurrent(ctx, t.replica)
}

func waitForCheckpoint(ctx context.Context, measured *target) (string, error) {
	start := time.Now()
	err := measured.pollNode(ctx, measured.replica, func(ctx context.Context, client driver.Client) error {
		time.Sleep(25 * pollInterval) // Frequent polls would be part of the load.
		status, err := client.GetStatus(ctx)
		if err == nil && status.Counters[driver.Checkpoints] == 0 {
			err = errors.New("no checkpoint has been written")
		}
		return err
	})
	return fmt.Sprintf("checkpoint after %.0f s", time.Since(start).Seconds()), err
}

// scheduledRead is a GET that has been sent.
type scheduledRead struct {
	id          dataset.KeyID
	scheduledAt time.Time
}

// openLoopConnection holds the reads that await their replies.
type openLoopConnection struct {
	*respConnection
	pending chan scheduledRead
	result  sample
}

// measureLatencyDuring sends GETs on a fixed schedule, and times each from its
// scheduled send, so a stall counts for every read that it delays.
func measureLatencyDuring(activity activityFunc) measureFunc {
	return func(ctx context.Context, measured *target) (total sample, err error) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		tasks, ctx := errgroup.WithContext(ctx)
		connections := make([]openLoopConnection, latencyConnectionCount)
		for i := range connections {
			if connections[i].respConnection, err = measured.dialRESP(ctx); err != nil {
				return total, err
			}
		}
		for i := range connections {
			connections[i].pending = make(chan scheduledRead, latencyReadsPerSecond)
			tasks.Go(func() error { return connections[i].receiveReplies(measured.newKeySource(mixed)) })
		}
		sending, stopSending := context.WithCancel(ctx)
		tasks.Go(func() (err error) {
			defer stopSending()
			total.note, err = activity(ctx, measured)
			return err
		})
		start := time.Now()
		tasks.Go(func() error { return sendOnSchedule(sending, connections, measured.newKeySource(mixed)) })
		err = tasks.Wait()
		total.elapsed = time.Since(start)
		for i := range connections {
			total.merge(connections[i].result)
		}
		return total, err
	}
}

func sendOnSchedule(ctx context.Context, connections []openLoopConnection, keys *keySource) error {
	for i := range connections {
		defer close(connections[i].pending)
	}
	for i, scheduledAt := 0, time.Now(); ctx.Err() == nil; i, scheduledAt = i+1, scheduledAt.Add(time.Second/latencyReadsPerSecond) {
		c := &connections[i%len(connections)]
		c.addCommand("GET", 1)
		read := scheduledRead{c.addKey(keys), scheduledAt}
		for time.Now().Before(scheduledAt) { // A timer would add up to 1 ms.
		}
		if err := c.sendRequests(); err != nil {
			return err
		}
		select {
		case c.pending <- read:
		case <-ctx.Done():
		}
	}
	return nil
}

func (c *openLoopConnection) receiveReplies(keys *keySource) error {
	for read := range c.pending {
		if err := c.verifyValues(keys, read.id); err != nil {
			return err
		}
		c.result.keyCount++
		c.result.latency.AddDuration(time.Since(read.scheduledAt), 1)
	}
	return nil
}
