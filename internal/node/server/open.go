package server

import (
	"context"
	"errors"
	"log/slog"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/hulvane/epilog/internal/base/fsutil"
	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/node"
	"github.com/hulvane/epilog/internal/store"
)

const (
	openRetryInterval = time.Second
	// releaseTimeout covers the exit of a killed process, which unmaps its memory before it closes its files.
	releaseTimeout, releasePollInterval = 2 * time.Second, 20 * time.Millisecond
)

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

// retryWhileInUse repeats step for up to releaseTimeout while another process holds a port or a lock. A signal
// returns before its process has ended, so `kill -9` and an immediate start would otherwise leave no node running.
// A handover has no such predecessor, and its clients are waiting, so it fails at once.
func (c *Config) retryWhileInUse(ctx context.Context, step func() error) error {
	for deadline := time.Now().Add(releaseTimeout); ; {
		err := step()
		isInUse := errors.Is(err, syscall.EADDRINUSE) || errors.Is(err, node.ErrInUse)
		mayWait := c.Handover.Inherited == nil && time.Now().Before(deadline)
		if !isInUse || !mayWait || !syncutil.Sleep(ctx, releasePollInterval) {
			return err
		}
	}
}
