package consensus

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
)

// availabilityTimeout is how long a request waits for the leader to see a voter as
// available. It covers a learner's last two promotion steps and a probe.
const availabilityTimeout = 2 * time.Second

// stagingTimeout is how long a requested transfer or a shutdown waits for a large transaction to commit. It ends
// before the request's own timeout, and before a service manager kills a process that is stopping.
const stagingTimeout = 12 * time.Second

// errStagingOpen is an ErrInvalidChange that ends by itself.
var errStagingOpen = fmt.Errorf("%w: a large transaction is in progress, and a new leader would have to send it "+
	"again; repeat the request once it has committed, or stop the leader", ErrInvalidChange)

// errStopped reports that Run returned during a request.
var errStopped = errors.New("the voter has stopped")

// pendingRead is shared by all callers of ReadPosition in one round.
type pendingRead struct {
	// done is closed once position or err is set.
	done     chan struct{}
	position block.Position
	err      error
}

// Propose appends proposed to the log without waiting for I/O. Any error wraps
// ErrNotLeader: neither this block nor a later one of term is appended.
func (r *Runner) Propose(term uint64, proposed *block.Block) (err error) {
	r.updateCore(func(now time.Duration) { err = r.core.Propose(now, term, proposed) })
	return err
}

// ReadPosition returns a committed position that includes every block committed
// before the call, or ErrNotLeader. The store may not have applied it yet.
func (r *Runner) ReadPosition(ctx context.Context) (block.Position, error) {
	var read *pendingRead
	var err error
	r.updateCore(func(now time.Duration) {
		var round uint64
		if round, err = r.core.RequestRead(now); err != nil {
			return
		}
		if r.reads[round] == nil {
			r.reads[round] = &pendingRead{done: make(chan struct{})}
		}
		read = r.reads[round]
	})
	if err != nil {
		return block.Position{}, err
	}
	select {
	case <-read.done:
		return read.position, read.err
	case <-ctx.Done():
		return block.Position{}, ctx.Err()
	}
}

// completeReads answers the reads that a Confirmation or Leadership decides.
func (r *Runner) completeReads(event Event) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for round, read := range r.reads {
		switch {
		case event.Confirmation != nil && round <= event.Confirmation.Round:
			read.position = event.Confirmation.Position
		case event.Leadership != nil && !event.Leadership.Leading:
			read.err = ErrNotLeader
		default:
			continue
		}
		close(read.done)
		delete(r.reads, round)
	}
}

// AddMember commits member as a learner, which is promoted once it has started
// and caught up. Repeating a call is harmless.
func (r *Runner) AddMember(ctx context.Context, member Member) error {
	return r.changeMembers(ctx, "", &member)
}

// RemoveMember commits the removal of the member called name. For the leader's
// own name it transfers the leadership and returns ErrNotLeader.
func (r *Runner) RemoveMember(ctx context.Context, name string) error {
	return r.changeMembers(ctx, name, nil)
}

// ReplaceMember is RemoveMember and AddMember in one step, which keeps the
// quorum size. member may reuse name.
func (r *Runner) ReplaceMember(ctx context.Context, name string, member Member) error {
	if name == "" {
		return fmt.Errorf("%w: the name of the member to replace is empty", ErrInvalidChange)
	}
	return r.changeMembers(ctx, name, &member)
}

// ProposeAddresses starts to change the members' addresses to those of moved. It does nothing unless this voter
// leads and no other change is pending, so the caller repeats it until Status has the addresses.
func (r *Runner) ProposeAddresses(moved []Member) {
	r.updateCore(func(now time.Duration) {
		if r.core.now = now; !r.core.isLeading() || r.core.HasPendingChange() {
			return
		}
		current := r.core.log.applied.Configuration
		if next := current.replaceAddresses(moved); !slices.Equal(next.Members, current.Members) {
			r.core.proposeConfiguration(next)
		}
	})
}

// CheckReplacement returns what ReplaceMember would refuse now. It too transfers the leadership if name leads.
func (r *Runner) CheckReplacement(ctx context.Context, name string, member Member) error {
	_, err := r.checkChange(ctx, name, &member, func(Configuration) {})
	return err
}

// checkChange calls accept, under the mutex, once the leader of term accepts the change. Only
// responses after the request count, so that a voter that has just failed does not.
func (r *Runner) checkChange(
	ctx context.Context, removedName string, added *Member, accept func(next Configuration),
) (term uint64, err error) {
	var requestIndex uint64
	var requestTime time.Duration
	err = r.startChange(ctx, func(now time.Duration) error {
		if r.core.now = now; r.core.isLeading() && term != r.core.election.term {
			term, requestTime, requestIndex = r.core.election.term, now, r.core.log.getLastEntry().index
		}
		next, err := r.core.checkChange(removedName, added, requestTime+heartbeatInterval, requestIndex)
		if err == nil {
			accept(next)
		}
		return err
	})
	return term, err
}

func (r *Runner) changeMembers(ctx context.Context, removedName string, added *Member) error {
	term, err := r.checkChange(ctx, removedName, added, r.core.proposeConfiguration)
	if err != nil {
		return err
	}
	err = r.pollCore(ctx, func(time.Duration) (bool, error) {
		if r.core.leader == nil || r.core.election.term != term {
			return true, fmt.Errorf("the leadership of term %d ended", term)
		}
		return !r.core.HasPendingChange(), nil
	})
	if err != nil {
		return fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
	}
	return nil
}

// TransferLeadership makes the voter called name the leader, or the best
// successor if name is empty, and waits for its election.
func (r *Runner) TransferLeadership(ctx context.Context, name string) error {
	err := r.startChange(ctx, func(now time.Duration) error { return r.core.TransferLeadership(now, name) })
	if err != nil {
		return err
	}
	successor, err := r.waitForSuccessor(ctx)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
	}
	if name != "" && successor != name {
		return fmt.Errorf("transfer leadership to %s: %s was elected instead", name, successor)
	}
	return nil
}

// Resign ends this voter's leadership if it leads term, also if no other voter can take it.
func (r *Runner) Resign(term uint64, reason string) {
	r.updateCore(func(now time.Duration) {
		if r.core.now = now; r.core.isLeading() && r.core.election.term == term {
			r.core.resignLeadership(reason)
		}
	})
}

// startChange repeats start while its refusal may be transient.
func (r *Runner) startChange(ctx context.Context, start func(now time.Duration) error) error {
	startTime := time.Now()
	return r.pollCore(ctx, func(now time.Duration) (bool, error) {
		err := start(now)
		isTransient := errors.Is(err, ErrChangePending) ||
			errors.Is(err, errVoterUnavailable) && time.Since(startTime) < availabilityTimeout ||
			errors.Is(err, errStagingOpen) && time.Since(startTime) < stagingTimeout
		return !isTransient, err
	})
}

// WaitForStaging waits, for up to stagingTimeout, while a transfer would be possible but discard a large staging.
func (r *Runner) WaitForStaging(ctx context.Context) (hasWaited bool) {
	ctx, cancel := context.WithTimeout(ctx, stagingTimeout)
	defer cancel()
	// The caller stops whatever the result is.
	_ = r.pollCore(ctx, func(time.Duration) (bool, error) {
		mustWait := r.core.isStagingProtected() &&
			slices.ContainsFunc(r.core.log.applied.Configuration.Members, r.core.isEligibleSuccessor)
		hasWaited = hasWaited || mustWait
		return !mustWait, nil
	})
	return hasWaited
}

// waitForSuccessor returns the name of the leader after a transfer.
func (r *Runner) waitForSuccessor(ctx context.Context) (name string, err error) {
	err = r.pollCore(ctx, func(time.Duration) (bool, error) {
		status := r.core.Status()
		name = status.Leader.Name
		return status.IsLeader || name != "" && name != r.config.Name, nil
	})
	return name, err
}

// pollCore calls check under the mutex once per tick, until it is done, and
// returns its last error. Only rare administrative requests wait this way.
func (r *Runner) pollCore(ctx context.Context, check func(now time.Duration) (isDone bool, err error)) error {
	for {
		var isDone bool
		var err error
		r.updateCore(func(now time.Duration) { isDone, err = check(now) })
		if isDone {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-r.stopped:
			return errStopped
		case <-time.After(TickInterval):
		}
	}
}
