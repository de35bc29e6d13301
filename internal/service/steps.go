package service

import (
	"context"
	"errors"
	"time"

	"github.com/hulvane/epilog/internal/leader/forward"
	"github.com/hulvane/epilog/internal/leader/sequencer"
	"github.com/hulvane/epilog/internal/model/txn"
)

// WriteSteps is Write for a request that may have StepOpCounts. During a rolling upgrade the leader cannot
// check them, so this node does that on its own state, after passing the memory for it to reserveMemory.
func (s *Service) WriteSteps(
	ctx context.Context, caller *Caller, request *txn.Request, reserveMemory func(size int) error,
) (txn.Result, error) {
	result, err := s.Write(ctx, caller, request)
	if len(request.StepOpCounts) == 0 || !errors.Is(err, forward.ErrLeaderOutdated) {
		return result, err
	}
	view := s.store.Acquire()
	defer view.Release()
	read := Read{view: view, caller: caller}
	if err := read.Guard(func() error {
		return sequencer.PreviewRules(ctx, view, request, time.Now().UnixNano(), caller.readGrant, nil, reserveMemory)
	}); err != nil {
		return txn.Result{}, err
	}
	whole := *request
	whole.StepOpCounts = nil
	return s.Write(ctx, caller, &whole)
}
