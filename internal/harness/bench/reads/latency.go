package reads

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/hulvane/epilog/internal/harness/bench/dataset"
	"github.com/hulvane/epilog/internal/harness/bench/driver"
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
		name      string
		systems   []string
		coreCount int
		activity  activityFunc
	}{
		{"latency-one-core", []string{Epilog, Valkey}, 1, waitForDuration},
		{"latency-apply", []string{Epilog, Valkey}, latencyCoreCount, waitForDuration},
		{"latency-snapshot", []string{Epilog}, latencyCoreCount, waitForSnapshot},
		{"latency-checkpoint", []string{Epilog}, latencyCoreCount, waitForCheckpoint},
	} {
		targets := b.selectTargets(selected.name, selected.systems...)
		err := assignCores(ctx, targets, selected.coreCount)
		if err == nil && len(targets) > 0 && selected.name == "latency-checkpoint" {
			err = targets[0].shortenRetention(ctx)
		}
		if err == nil {
			err = b.runRounds(ctx, selected.name, selected.coreCount, targets, measureLatencyDuring(selected.activity))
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
	initial, err := measured.reader.GetStatus(ctx)
	if err := cmp.Or(err, os.RemoveAll(measured.GetDataDirectory(spare))); err != nil {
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
	return fmt.Sprintf("served %d MB in %.0f s",
		(status.Counters[driver.BytesServed]-initial.Counters[driver.BytesServed])/1e6,
		time.Since(start).Seconds()), err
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
	initial, err := measured.reader.GetStatus(ctx)
	if err != nil {
		return "", err
	}
	start := time.Now()
	err = measured.pollNode(ctx, measured.replica, func(ctx context.Context, client driver.Client) error {
		time.Sleep(25 * pollInterval) // Frequent polls would be part of the load.
		status, err := client.GetStatus(ctx)
		if err == nil && status.Counters[driver.Checkpoints] == initial.Counters[driver.Checkpoints] {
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

// openLoop sends GETs on a fixed schedule, and times each from its scheduled send, so
// a stall counts for every read that it delays. It never sleeps: waking an idle
// virtual CPU can take longer than a server takes to answer.
type openLoop struct {
	connections [latencyConnectionCount]*respConnection
	descriptors [latencyConnectionCount]unix.PollFd
	// pending holds the reads of each connection that await their replies.
	pending [latencyConnectionCount][]scheduledRead
	keys    *keySource
	result  sample
}

func measureLatencyDuring(activity activityFunc) measureFunc {
	return func(ctx context.Context, measured *target) (sample, error) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		loop := &openLoop{keys: measured.newKeySource(mixed)}
		if err := loop.openConnections(ctx, measured); err != nil {
			return sample{}, err
		}
		tasks, ctx := errgroup.WithContext(ctx)
		sending, stopSending := context.WithCancel(ctx)
		tasks.Go(func() (err error) {
			defer stopSending()
			loop.result.note, err = activity(ctx, measured)
			return err
		})
		tasks.Go(func() error { return loop.runSchedule(ctx, sending) })
		err := tasks.Wait()
		return loop.result, err
	}
}

func (l *openLoop) openConnections(ctx context.Context, measured *target) (err error) {
	for i := range l.connections {
		if l.connections[i], err = measured.dialRESP(ctx); err != nil {
			return err
		}
		raw, err := l.connections[i].socket.(syscall.Conn).SyscallConn()
		if err == nil {
			err = raw.Control(func(descriptor uintptr) {
				l.descriptors[i] = unix.PollFd{Fd: int32(descriptor), Events: unix.POLLIN}
			})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// runSchedule returns once sending has ended and every read is answered.
func (l *openLoop) runSchedule(ctx, sending context.Context) (err error) {
	const interval = time.Second / latencyReadsPerSecond
	start, sentCount := time.Now(), 0
	for err == nil && (sending.Err() == nil || l.result.keyCount < uint64(sentCount)) {
		scheduledAt := start.Add(time.Duration(sentCount) * interval)
		if sending.Err() == nil && time.Since(scheduledAt) >= 0 {
			err = l.sendRead(sentCount%len(l.connections), scheduledAt)
			sentCount++
		}
		err = cmp.Or(err, l.receiveReplies(), ctx.Err())
	}
	l.result.elapsed = time.Since(start)
	return err
}

func (l *openLoop) sendRead(index int, scheduledAt time.Time) error {
	c := l.connections[index]
	c.addCommand("GET", 1)
	l.pending[index] = append(l.pending[index], scheduledRead{c.addKey(l.keys), scheduledAt})
	return c.sendRequests()
}

// receiveReplies verifies the replies that have started to arrive.
func (l *openLoop) receiveReplies() error {
	if _, err := unix.Poll(l.descriptors[:], 0); errors.Is(err, unix.EINTR) {
		return nil
	} else if err != nil {
		return err
	}
	for i, c := range l.connections {
		for isReadable := l.descriptors[i].Revents != 0; isReadable &&
			len(l.pending[i]) > 0; isReadable = c.replies.Buffered() > 0 {
			read := l.pending[i][0]
			if err := c.verifyValues(l.keys, read.id); err != nil {
				return err
			}
			l.pending[i] = l.pending[i][1:]
			l.result.keyCount++
			l.result.latency.AddDuration(time.Since(read.scheduledAt), 1)
		}
	}
	return nil
}
