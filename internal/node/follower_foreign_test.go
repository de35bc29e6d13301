package node

import (
	"context"
	"errors"
	"log/slog"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/leader/forward"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/service"
)

// chainLeader is a leader whose log is blocks.
type chainLeader struct {
	forward.Leader
	blocks []*block.Block
}

func (l chainLeader) ReadPosition(context.Context) (block.Position, error) {
	return l.blocks[len(l.blocks)-1].Position(), nil
}

func (l chainLeader) FindPosition(_ context.Context, sequence uint64) (block.Position, error) {
	return l.blocks[sequence-l.blocks[0].Sequence].Position(), nil
}

func TestFollowerAsksTheLeaderAboutAForeignBlock(t *testing.T) {
	sealChain := func(value string) []*block.Block {
		chain := blocktest.NewChain()
		return []*block.Block{chain.SealOps(blocktest.Put("a", value)), chain.SealOps(blocktest.Put("b", value))}
	}
	own, other := sealChain("own"), sealChain("other")
	for _, row := range []struct {
		leader   chainLeader
		expected error
	}{{chainLeader{blocks: own}, nil}, {chainLeader{blocks: other}, service.ErrDiverged}} {
		f, err := OpenFollower(Config{DataDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)},
			FollowerConfig{Name: "follower", Upstreams: []string{"127.0.0.1:1"}})
		testutil.RequireNoError(t, err)
		t.Cleanup(func() { testutil.RequireNoError(t, f.closeParts()) })
		f.leader.Router = forward.NewFollowerRouter(func() string { return "upstream" },
			func(ctx context.Context, _ string, request []byte) ([]byte, error) {
				return forward.AnswerFollower(ctx, row.leader, request)
			})
		f.hasCaughtUp.Store(true)
		f.lacksSite.Store(false)
		testutil.RequireNoError(t, f.store.Apply(own[0]))
		if f.store.Apply(other[1]) == nil {
			t.Fatal("Apply of the foreign block succeeded")
		}
		if err := f.WaitUncontradicted(t.Context(), 0); !errors.Is(err, service.ErrContradicted) {
			t.Fatalf("a read with an index fails with %v, expected %v", err, service.ErrContradicted)
		}
		_ = f.resolveContradiction(t.Context()) // The readiness shows its result.
		if err := f.checkSourceReady(); !errors.Is(err, row.expected) {
			t.Errorf("readiness after the leader's answer = %v, expected %v", err, row.expected)
		}
	}
}
