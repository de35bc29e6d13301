package server

import (
	"context"
	"log/slog"
	"time"

	"golang.org/x/time/rate"

	"github.com/hulvane/epilog/internal/base/fsutil"
	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/node"
	"github.com/hulvane/epilog/internal/store"
)

const openRetryInterval = time.Second

// openNode repeats node.Open while the disk fails or is full. It returns neither a node nor an error if ctx ends first.
func openNode(ctx context.Context, config node.Config, logger *slog.Logger) (*node.Node, error) {
	failures := rate.Sometimes{Interval: 30 * time.Second}
	for {
		opened, err := node.Open(config)
		if !fsutil.IsTransient(err) && !store.IsDiskFull(err) {
			return opened, err
		}
		failures.Do(func() { logger.Error("the node keeps trying to start until its disk works", "error", err) })
		if !syncutil.Sleep(ctx, openRetryInterval) {
			return nil, nil
		}
	}
}
