package reads

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hulvane/epilog/internal/harness/bench/driver"
)

const (
	watcherCount = 10_000
	// Every watcher receives each write of probeKey.
	probeKey      = "watched/probe"
	probeInterval = 500 * time.Millisecond
)

// measureWatchers measures the time from sending a write until each watcher has it.
func measureWatchers(ctx context.Context, measured *target) (sample, error) {
	const maxConcurrentOpens = 64
	probeCount := max(1, int(measured.benchmark.Duration/probeInterval))
	total := sample{elapsed: time.Duration(probeCount) * probeInterval}
	var mutex sync.Mutex
	var opened sync.WaitGroup
	openSlots, start := make(chan struct{}, maxConcurrentOpens), time.Now()
	tasks, ctx := errgroup.WithContext(ctx)
	for range watcherCount {
		openSlots <- struct{}{}
		opened.Add(1)
		reportOpen := sync.OnceFunc(func() {
			<-openSlots
			opened.Done()
		})
		tasks.Go(func() error {
			defer reportOpen()
			own, err := measured.watchProbes(ctx, probeCount, start, reportOpen)
			mutex.Lock()
			defer mutex.Unlock()
			total.merge(own)
			return err
		})
	}
	opened.Wait()
	applyDelays := make([]time.Duration, probeCount)
	tasks.Go(func() (err error) {
		for i := 0; i < probeCount && err == nil; i++ {
			time.Sleep(probeInterval)
			_, err = measured.writer.client.Write(ctx, "", []driver.Op{
				{Key: probeKey, Value: strconv.AppendInt(nil, int64(time.Since(start)), 10)},
			})
			tasks.Go(func() (err error) {
				applyDelays[i], err = measured.measureApplyDelay(ctx)
				return err
			})
		}
		return err
	})
	err := tasks.Wait()
	slices.Sort(applyDelays)
	total.note = fmt.Sprintf("apply p50/max %d/%d ms", applyDelays[probeCount/2].Milliseconds(),
		applyDelays[probeCount-1].Milliseconds())
	return total, err
}

// measureApplyDelay returns the time from a write's acknowledgement until the replica
// serves it, while the replica delivers a probe.
func (t *target) measureApplyDelay(ctx context.Context) (time.Duration, error) {
	time.Sleep(probeInterval / 25)
	index, err := t.writer.client.Write(ctx, "", []driver.Op{{Key: "unwatched", Value: []byte("0")}})
	if err != nil {
		return 0, err
	}
	start := time.Now()
	_, _, err = t.reader.Read(ctx, nil, index)
	return time.Since(start), err
}

// watchProbes receives probeCount probes, whose values are their send times since start.
func (t *target) watchProbes(
	ctx context.Context, probeCount int, start time.Time, reportOpen func(),
) (own sample, err error) {
	connection, err := t.dialHTTP(ctx)
	if err != nil {
		return own, err
	}
	//nolint:bodyclose // Close would read the endless body; ctx closes the socket.
	response, err := connection.sendGet("/v1/watch?prefix=" + probeKey)
	if err != nil {
		return own, err
	}
	reportOpen()
	var previousSendTime time.Duration
	for lines := bufio.NewScanner(response.Body); own.keyCount < uint64(probeCount); {
		if !lines.Scan() {
			return own, fmt.Errorf("watch with status %d ended: %w", response.StatusCode, cmp.Or(lines.Err(), io.EOF))
		}
		var event struct {
			Ops []struct {
				SendTime time.Duration `json:"value,string"`
			}
		}
		if err := json.Unmarshal(lines.Bytes(), &event); err != nil {
			return own, err
		}
		for _, op := range event.Ops {
			if op.SendTime <= previousSendTime {
				return own, fmt.Errorf("the probe sent at %v arrived after that sent at %v", op.SendTime,
					previousSendTime)
			}
			previousSendTime = op.SendTime
			own.keyCount++
			own.latency.AddDuration(time.Since(start)-op.SendTime, 1)
		}
	}
	return own, nil
}
