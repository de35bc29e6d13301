package reads

import (
	"context"
	"fmt"
	"iter"
	"math"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hulvane/epilog/internal/harness/bench/dataset"
	"github.com/hulvane/epilog/internal/harness/bench/driver"
	"github.com/hulvane/epilog/internal/harness/bench/host"
	"github.com/hulvane/epilog/internal/harness/bench/workload"
)

// writer sends the fleet benchmark's transactions. It is not safe for concurrent use.
type writer struct {
	client       driver.Client
	data         dataset.Dataset
	takeNext     func() (workload.Transaction, bool)
	stopSchedule func()
}

func newWriter(client driver.Client, data dataset.Dataset, changesPerSecond int) *writer {
	w := &writer{client: client, data: data}
	endless := workload.Phase{End: math.MaxInt64, Load: workload.Load{ChangesPerSecond: changesPerSecond}}
	w.takeNext, w.stopSchedule = iter.Pull(workload.GenerateSchedule(data, []workload.Phase{endless}))
	return w
}

func (w *writer) close() {
	w.stopSchedule()
	w.client.Close()
}

func (w *writer) sendNext(ctx context.Context) (index uint64, err error) {
	transaction, _ := w.takeNext()
	return w.sendMerged(ctx, transaction)
}

// sendMerged commits transactions as one.
func (w *writer) sendMerged(ctx context.Context, transactions ...workload.Transaction) (index uint64, err error) {
	var ops []driver.Op
	for _, transaction := range transactions {
		ops = append(ops, host.BuildOps(w.data, transaction)...)
	}
	if index, err = w.client.Write(ctx, strconv.FormatUint(transactions[0].Version, 10), ops); err != nil {
		return 0, fmt.Errorf("write version %d: %w", transactions[0].Version, err)
	}
	return index, nil
}

// sendInBulk commits the next changeCount changes as fast as they are admitted.
func (w *writer) sendInBulk(ctx context.Context, changeCount int) error {
	const mergedCount, concurrency = 32, 16
	const maxAttempts, retryDelay = 200, 50 * time.Millisecond
	writes, ctx := errgroup.WithContext(ctx)
	writes.SetLimit(concurrency)
	for changeCount > 0 && ctx.Err() == nil {
		transactions := make([]workload.Transaction, mergedCount)
		for i := range transactions {
			transactions[i], _ = w.takeNext()
			changeCount -= len(transactions[i].Changes)
		}
		writes.Go(func() (err error) {
			for range maxAttempts {
				if _, err = w.sendMerged(ctx, transactions...); err == nil || ctx.Err() != nil {
					break
				}
				time.Sleep(retryDelay)
			}
			return err
		})
	}
	return writes.Wait()
}

// startLoad follows the schedule in real time until stop, which fails if a write
// did, or if the system did not keep up.
func (w *writer) startLoad(ctx context.Context) (stop func() error) {
	const maxConcurrency, maxDelay = 2048, 2 * time.Second
	writes, ctx := errgroup.WithContext(ctx)
	writes.SetLimit(maxConcurrency)
	var isStopped atomic.Bool
	writes.Go(func() error {
		transaction, _ := w.takeNext()
		for start := time.Now().Add(-transaction.ScheduledAt); !isStopped.Load() &&
			ctx.Err() == nil; transaction, _ = w.takeNext() {
			delay := time.Since(start) - transaction.ScheduledAt
			if delay > maxDelay {
				return fmt.Errorf("writes are %v behind their schedule, over the limit of %v", delay, maxDelay)
			}
			time.Sleep(-delay)
			due := transaction
			writes.Go(func() error {
				_, err := w.sendMerged(ctx, due)
				return err
			})
		}
		return nil
	})
	return func() error {
		isStopped.Store(true)
		return writes.Wait()
	}
}
