package server

import (
	"context"
	"log/slog"
	"math"
	"runtime/debug"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/node"
)

func TestMemoryLimitAppliesWhileTheNodeOpens(t *testing.T) {
	const memoryLimit = 1 << 30
	t.Setenv("GOMEMLIMIT", "")
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(math.MaxInt64))
	config := Config{
		Node: node.Config{
			DataDirectory: t.TempDir(), MemoryLimit: memoryLimit, Logger: slog.New(slog.DiscardHandler),
		},
		Follower: &node.FollowerConfig{Name: "follower", Upstreams: []string{"127.0.0.1:1"}},
	}
	lock, err := node.LockDataDirectory(config.Node.DataDirectory) // It keeps the node from finishing its start.
	testutil.RequireNoError(t, err)
	defer lock.Close()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() {
		for ctx.Err() == nil && debug.SetMemoryLimit(-1) > memoryLimit {
			time.Sleep(time.Millisecond)
		}
		cancel()
	}()
	err = Run(ctx, config)
	if runtimeLimit := debug.SetMemoryLimit(-1); runtimeLimit > memoryLimit {
		t.Errorf("the runtime's limit is %d after Run = %v, expected at most %d", runtimeLimit, err, memoryLimit)
	}
}
