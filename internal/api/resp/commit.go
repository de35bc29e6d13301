package resp

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/service/budget"
)

const (
	// Pipelined writes are committed together up to these sizes, at which the leader
	// still evaluates a transaction at once.
	maxPipelinedKeyCount, maxPipelinedSize = 900, 64 << 10
	// retryTimeout bounds the retries of one batch. Clients give up after about 3 s.
	retryTimeout = 2 * time.Second
	// localApplyTimeout bounds waitForLocalApply, for the same reason.
	localApplyTimeout = time.Second
	// overloadInterval is the pause before a pipeline tries an overloaded leader again.
	overloadInterval = 25 * time.Millisecond
	// defaultMaxReplyDelay is how long a pipeline commits before it sends its replies so far. The client
	// then sees progress, and the connection notices if the client has left.
	defaultMaxReplyDelay = 500 * time.Millisecond
	// estimatedCommitDuration is about the round trip to a distant leader.
	estimatedCommitDuration = 100 * time.Millisecond
)

var errConflict = errcode.New(errcode.Overloaded, "other writers keep changing the keys of this command; retry later")

// errNeedsOwnCommit divides a pipeline. No client sees it.
var errNeedsOwnCommit = errors.New("without the local state, a command needs a commit of its own")

// writeQueue is the write commands that wait for their commit, in order.
type writeQueue struct {
	commands       []writeCommand
	keyCount, size int
	// declaredTypes holds, by prefix, what the committed batches have declared. The local state may still lack it.
	declaredTypes map[string]system.CollectionType
	// batches holds the parts of commands that a flush has yet to commit, the next one last.
	batches [][]writeCommand
	// readErr is why the local state could not be read. The other batches do not wait for it again.
	readErr error
}

// chooseReadTimeout bounds the wait for the local state. If that only saves commits, the
// wait takes no longer than they would. The result 0 selects the default.
func (q *writeQueue) chooseReadTimeout() (timeout time.Duration) {
	if q.readErr != nil {
		return time.Nanosecond
	}
	for _, command := range q.commands {
		if needsLocalState(command) {
			return 0
		} else if isDecidedByLeader(command) {
			timeout += estimatedCommitDuration
		}
	}
	return min(timeout, service.DefaultReadTimeout)
}

func (q *writeQueue) isFull() bool {
	return q.keyCount >= maxPipelinedKeyCount || q.size >= maxPipelinedSize
}

// queueWrite defers the command and its reply to flushWrites, or to the end of EXEC.
func (s *session) queueWrite(command writeCommand) error {
	s.writes.commands = append(s.writes.commands, command)
	s.writes.keyCount += len(command.names)
	s.writes.size += command.measureSize()
	return nil
}

// canDeclareType reports whether the leader would accept a type for prefix from this caller.
func (s *session) canDeclareType(prefix []byte, grant *service.WriteGrantLookup) (bool, error) {
	if len(prefix) > system.MaxCollectionPrefixSize || !s.server.service.AcceptsCollectionTypes() {
		return false, nil
	}
	return grant.AllowsPrefix(s.server.ctx, prefix)
}

// resolveCollections sets the fields of commands that depend on types and rollouts, and clears each collectionType
// that the caller may not declare. It runs before each attempt, because only a committed command declares a type.
func (s *session) resolveCollections(commands []writeCommand) (err error) {
	grant := s.server.service.NewWriteGrantLookup(s.caller)
	for i := range commands {
		command := &commands[i]
		if command.collectionType != "" {
			if isAllowed, err := s.canDeclareType(command.prefix, &grant); err != nil {
				return err
			} else if !isAllowed {
				command.collectionType = ""
			}
		}
		if command.isSetAdd() {
			command.hasDroppedMember = s.server.service.HasDroppedMember(command.prefix, command.names)
			command.isUnresolved = s.isOutsideScope(commands[i : i+1])
		} else if command.effect == effectPutIfAbsent {
			command.hasDroppedMember = s.server.service.IsDroppedAtSite(s.server.ctx, s.caller, command.prefix,
				command.names[0])
		}
		isConditional := command.effect == effectPutIfAbsent || command.effect == effectPutIfPresent
		if !isConditional || len(command.prefix) > 0 {
			continue
		}
		name := command.names[0]
		prefix := appendCollectionPrefix(nil, name)
		command.isUnresolved = s.isOutsideScope(commands[i : i+1])
		command.mayNameCollection = s.writes.declaredTypes[string(prefix)] != "" ||
			s.server.service.MayHaveCollectionType(name, prefix)
		// A record of the name itself may be system.Untyped, which does not apply to a name that ends in a separator.
		if command.effect == effectPutIfAbsent && len(prefix) > len(name) {
			if command.confirmsAbsentType, err = s.canDeclareType(prefix, &grant); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *session) takeWrites() []writeCommand {
	commands := s.writes.commands
	s.writes = writeQueue{}
	return commands
}

// flushWrites commits the queued commands of a pipeline, and writes their replies. If that takes several
// commits, it pauses after maxReplyDelay and returns false. The connection then sends the replies so far,
// and calls resumeWrites before it executes another request.
func (s *session) flushWrites() (isComplete bool) {
	if len(s.writes.commands) > 0 && !s.hasPausedWrites() {
		s.writes.batches = [][]writeCommand{s.writes.commands}
		s.resumeWrites()
	}
	return !s.hasPausedWrites()
}

func (s *session) hasPausedWrites() bool { return len(s.writes.batches) > 0 }

func (s *session) resumeWrites() {
	deadline := time.Now().Add(s.server.maxReplyDelay)
	for isInTime := true; isInTime && s.hasPausedWrites(); isInTime = time.Now().Before(deadline) {
		s.commitNextBatch()
	}
	s.waitForLocalApply()
	if !s.hasPausedWrites() {
		s.writes = writeQueue{}
	}
}

// commitNextBatch tries the next batch as one transaction. Its commands are independent, so if that is
// refused, it replaces the batch by its halves, until only the commands at fault fail.
// An overload slows a pipeline down instead of failing it.
func (s *session) commitNextBatch() {
	queue, start := &s.writes, len(s.reply.data)
	commands := queue.batches[len(queue.batches)-1]
	queue.batches = queue.batches[:len(queue.batches)-1]
	err := s.commitWrites(commands, len(commands) > 1, len(queue.commands) > 1)
	code := errcode.Of(err)
	if len(commands) > 1 && (errors.Is(err, errConflict) || errors.Is(err, errNeedsOwnCommit) ||
		code == errcode.GuardFailed || code == errcode.Forbidden || code == errcode.InvalidRequest ||
		code == errcode.TooLarge || code == errcode.HistoryMismatch || code == errcode.NotStored ||
		code == errcode.ConditionFailed) {
		queue.batches = append(queue.batches, commands[len(commands)/2:], commands[:len(commands)/2])
		return
	}
	for i := 0; err != nil && i < len(commands); i++ {
		s.finishReply(start, err)
		start = len(s.reply.data)
	}
}

// commitWrites commits commands as one transaction, and writes their replies unless it fails.
// If isDivisible, it leaves a repeated conflict to the caller.
func (s *session) commitWrites(commands []writeCommand, isDivisible, waitsForAdmission bool) error {
	// After the commit, a refusal for lack of memory would claim that nothing was applied.
	s.useShare(&s.reply.buffer, s.getWriteShare())
	defer s.useShare(&s.reply.buffer, s.readShare)
	if err := s.reply.waitForSpace(s.server.draining, len(commands)*maxHeaderSize); err != nil {
		return err
	}
	minIndex, conflictCount := s.lastWriteIndex, 0
	for deadline := time.Now().Add(retryTimeout); ; {
		if err := s.resolveCollections(commands); err != nil {
			return err
		}
		plan := newWritePlan(commands, isDivisible)
		result, err := s.commitPlan(plan, minIndex)
		switch {
		case err == nil && (!result.ConditionFailed || plan.isAssumed):
			return s.finishPlan(plan, result)
		case err == nil:
			minIndex, err = result.Index, errConflict
			conflictCount++
		case errcode.Of(err) == errcode.Overloaded && waitsForAdmission:
			time.Sleep(overloadInterval)
		default:
			return err
		}
		// The first conflict may only mean that the local state was behind.
		if isDivisible && conflictCount > 1 || time.Now().After(deadline) || s.server.ctx.Err() != nil {
			return err
		}
	}
}

// commitPlan completes plan from a local state that includes minIndex, and commits it.
func (s *session) commitPlan(plan *writePlan, minIndex uint64) (txn.Result, error) {
	size := 0
	for i := range plan.commands {
		size += plan.commands[i].measureSize() + budget.OpMemory*len(plan.commands[i].names)
	}
	reservation := budget.Reservation{Share: s.server.service.Budget.Writes.GetTokenShare(s.caller.Name())}
	defer reservation.Release()
	plan.reserveMemory = func(size int) error { return reservation.Resize(s.server.ctx, reservation.Size()+size) }
	if err := plan.reserveMemory(max(size, 1)); err != nil {
		return txn.Result{}, err
	}
	if err := s.completePlan(plan, minIndex); err != nil {
		return txn.Result{}, err
	}
	return s.server.service.Write(s.server.ctx, s.caller, &plan.request)
}

func (s *session) completePlan(plan *writePlan, minIndex uint64) error {
	if !plan.needsRead() {
		return plan.planCommands(s.caller)
	} else if s.isOutsideScope(plan.commands) {
		return s.planRemotely(plan, minIndex)
	}
	if s.writes.readErr != nil && slices.ContainsFunc(plan.commands, needsLocalState) && s.isNodeCurrent() {
		s.writes.readErr = nil
	}
	read, err := s.server.service.OpenRead(s.server.ctx, s.caller,
		&service.ReadOptions{MinIndex: minIndex, Timeout: s.writes.chooseReadTimeout(), Site: service.Base})
	if err == nil {
		defer read.Release()
		plan.read, plan.freshness = &read, read.Freshness
		return read.Guard(func() error { return plan.planCommands(s.caller) })
	} else if errcode.Of(err) == errcode.HistoryMismatch {
		return err // It fails only one command, which commitNextBatch finds.
	}
	s.writes.readErr = cmp.Or(s.writes.readErr, err)
	hasConflict := minIndex != s.lastWriteIndex // It may concern only some of the commands.
	switch {
	case plan.isPipeline && (hasConflict || slices.ContainsFunc(plan.commands, isDecidedByLeader)):
		return errNeedsOwnCommit
	case !plan.isPipeline || !slices.ContainsFunc(plan.commands, isUnconditionalPut):
		return s.writes.readErr
	}
	plan.readErr = s.writes.readErr
	return plan.planCommands(s.caller)
}

// isNodeCurrent reports, without waiting, whether the node is readable and within localApplyTimeout of the leader.
func (s *session) isNodeCurrent() bool {
	options := service.ReadOptions{MaxStaleness: localApplyTimeout}
	return s.server.service.CheckRead(s.server.ctx, s.caller, &options) == nil
}

func (s *session) finishPlan(plan *writePlan, result txn.Result) error {
	s.recordWrite(result.Index)
	s.hasUnawaitedWrite = true
	if !result.ConditionFailed && s.hasPausedWrites() {
		maps.Copy(plan.declaredTypes, s.writes.declaredTypes)
		s.writes.declaredTypes = plan.declaredTypes
	}
	if result.ConditionFailed {
		plan.counts[0] = 0
	} else if err := s.countChangedKeys(plan, result); err != nil {
		// Every other code would tell the client that nothing was applied.
		err = errcode.New(errcode.OutcomeUnknown,
			"the write was committed at index %d, but the number of changed keys is unknown: %v", result.Index, err)
		if !plan.isPipeline {
			return err
		}
		for _, deferred := range plan.deferredCounts {
			plan.failCommand(deferred.commandIndex, err)
		}
	}
	plan.writeReplies(s)
	return nil
}

// waitForLocalApply lets a client read its writes on another connection of its pool. It must precede the
// sending of their replies. After a timeout they are acknowledged anyway, and only this connection waits for them.
func (s *session) waitForLocalApply() {
	if s.hasUnawaitedWrite {
		s.hasUnawaitedWrite = false
		if s.server.service.WaitForApply(s.server.ctx, s.lastWriteIndex, localApplyTimeout) == nil {
			s.writes.readErr = nil // The node has caught up, so later batches may wait for it again.
		}
	}
}

// countChangedKeys resolves the deferred counts of plan, from the state just before result.
func (s *session) countChangedKeys(plan *writePlan, result txn.Result) error {
	// A transaction of deletes modifies the store exactly if one of its keys existed, or a rollout staged one.
	ops := plan.request.Ops
	isPlainDelete := len(ops) == 1 && ops[0].Kind == kv.Delete && !s.server.service.IsUnderRollout(ops[0].Key)
	needsState := len(plan.deferredCounts) > 0 && result.Modified
	if needsState && s.isOutsideScope(plan.commands) { // The local state lacks the rollouts there.
		err := s.resolveCountsRemotely(plan, result.Index-1)
		if isUpstreamOld := errcode.Of(err) == errcode.NotStored; !isUpstreamOld || !isPlainDelete {
			return err
		}
	}
	if !needsState || isPlainDelete {
		return plan.resolveCounts(func([]byte) (bool, error) { return result.Modified, nil })
	}
	s.waitForLocalApply()
	before, err := s.server.service.OpenRead(s.server.ctx, s.caller,
		&service.ReadOptions{Index: result.Index - 1, Site: service.Base})
	if err != nil {
		return err
	}
	defer before.Release()
	return plan.resolveCounts(func(key []byte) (bool, error) {
		_, _, found, err := before.Get(key)
		return found, err
	})
}
