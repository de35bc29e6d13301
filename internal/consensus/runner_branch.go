package consensus

import (
	"context"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
)

// runBranch has the store prepare the branches that the Core requests, one at a time, and
// install the one that has committed.
func (r *Runner) runBranch(ctx context.Context) {
	ticker := time.NewTicker(storePollInterval)
	defer ticker.Stop()
	// settledHistory is the last history for which the store holds no prepared branch any longer.
	var settledHistory uint64
	var previous error
	for r.branches.signal.wait(ctx, ticker.C) {
		for _, request := range r.branches.takeItems() {
			r.prepareBranch(ctx, request)
		}
		r.mutex.Lock()
		history, needsMembers := r.core.GetHistory(), r.core.NeedsRecordedMembers()
		r.mutex.Unlock()
		if needsMembers && r.config.ListRecordedMembers != nil {
			if members, err := r.config.ListRecordedMembers(); err == nil { // The store reports its own damage.
				r.updateCore(func(time.Duration) { r.core.ReportRecordedMembers(members) })
			}
		}
		if history == settledHistory {
			continue
		}
		err := r.config.Store.InstallBranch(ctx, history)
		r.logTransition("install a new history", previous, err)
		if previous = err; err == nil {
			settledHistory = history
		} else {
			syncutil.Sleep(ctx, diskRetryInterval)
		}
	}
}

// prepareBranch answers request, unless its leadership ends first.
func (r *Runner) prepareBranch(ctx context.Context, request *BranchRequest) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for isNeeded := true; isNeeded && syncutil.Sleep(ctx, TickInterval); {
			r.updateCore(func(time.Duration) { isNeeded = r.core.IsBranchNeeded(request.Term) })
		}
	}()
	r.logger.Warn("preparing a new history from the newest reachable state", "term", request.Term)
	branch, err := r.config.Store.PrepareBranch(ctx, request)
	r.updateCore(func(now time.Duration) { r.core.ProposeBranch(now, request.Term, branch, err) })
}
