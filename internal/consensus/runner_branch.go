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
			r.logger.Warn("writing the first state of a new history", "term", request.Term)
			first, err := r.config.Store.PrepareBranch(ctx, request)
			r.updateCore(func(now time.Duration) { r.core.ProposeBranch(now, request.Term, first, err) })
		}
		r.mutex.Lock()
		history := r.core.newest.History
		r.mutex.Unlock()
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
