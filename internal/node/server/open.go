package server

import (
	"context"
	"log/slog"
	"time"

	"golang.org/x/time/rate"

	"github.com/hulvane/epilog/internal/base/fsutil"
	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/store"
)

const openRetryInterval = time.Second

// RetryWhileDiskFails repeats a step of a node's start while the disk fails or is full.
// It returns the error of ctx if that ends first.
func RetryWhileDiskFails[T any](ctx context.Context, logger *slog.Logger, step func() (T, error)) (T, error) {
	failures := rate.Sometimes{Interval: 30 * time.Second}
	for {
		result, err := step()
		if !fsutil.IsTransient(err) && !store.IsDiskFull(err) {
			return result, err
		}
		failures.Do(func() { logger.Error("the node keeps trying to start until its disk works", "error", err) })
		if !syncutil.Sleep(ctx, openRetryInterval) {
			return result, ctx.Err()
		}
	}
}
