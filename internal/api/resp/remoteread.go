package resp

import (
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/store/chunk"
	"github.com/hulvane/epilog/internal/store/codec"
)

// stateReader is what a writePlan reads: a service.Read, or a service.RemoteRead outside the scope of a follower.
type stateReader interface {
	Get(key []byte) (value codec.Value, modIndex uint64, found bool, err error)
	GetRecord(key []byte) (chunk.Record, bool, error)
	ScanRecords(keys kv.Range, visit func(*chunk.Record) bool) error
	MeasureLifetime(record *chunk.Record) time.Duration
	MeasureHiddenLifetime(key []byte) (time.Duration, error)
	IsDroppedByRollout(key []byte) (bool, error)
	IsIndexLost(index uint64) bool
}

// isOutsideScope reports whether the node is a scoped follower that lacks a key of commands.
func (s *session) isOutsideScope(commands []writeCommand) bool {
	return s.server.service.IsScoped() && slices.ContainsFunc(commands, func(command writeCommand) bool {
		return slices.ContainsFunc(command.names, func(name []byte) bool {
			return !s.server.service.StoresKey(slices.Concat(command.prefix, name))
		})
	})
}

// planRemotely completes plan from a state of the upstream that includes minIndex.
func (s *session) planRemotely(plan *writePlan, minIndex uint64) error {
	// requireMembers passes at most the members that the commands delete.
	maxMemberCount := 1
	for _, command := range plan.commands {
		if command.effect == effectDelete || command.effect == effectExpire {
			maxMemberCount += len(command.names)
		}
	}
	var queries []service.KeyQuery
	queryIndexes := map[string]int{}
	for _, command := range plan.commands {
		if isUnconditionalPut(command) {
			continue
		}
		for _, name := range command.names {
			key := slices.Concat(command.prefix, name)
			if _, isListed := queryIndexes[string(key)]; !isListed {
				queryIndexes[string(key)], queries = len(queries), append(queries, service.KeyQuery{Key: key})
			}
			query := &queries[queryIndexes[string(key)]]
			query.NeedsValue = query.NeedsValue || command.effect == effectExpire || command.effect == effectPersist
			if len(command.prefix) == 0 {
				query.MemberPrefix, query.MaxMemberCount = appendCollectionPrefix(nil, key), maxMemberCount
			}
		}
	}
	read, err := s.server.service.ReadRemotely(s.server.ctx, s.caller, queries, 0, minIndex, plan.reserveMemory)
	// An upstream of 40c47cac supplies no keys. The leader can still decide NX and XX by the key alone, but a SADD that
	// it skipped would be lost at the finish of a rollout that drops the member.
	first := &plan.commands[0]
	isDecidedByKey := len(plan.commands) == 1 && canBeAssumed(*first) && !first.isSetAdd()
	if errcode.Of(err) == errcode.NotStored && isDecidedByKey {
		plan.isAssumed = true
		return plan.planCommands(s.caller)
	} else if err != nil {
		return err
	}
	for i := range plan.commands {
		if err := resolveRemotely(&plan.commands[i], read); err != nil {
			return err
		}
	}
	plan.read, plan.freshness, plan.isAssumed = read, read.Freshness, canAssumeOutcome(plan.commands)
	return plan.planCommands(s.caller)
}

// resolveRemotely completes session.resolveCollections for a command outside the scope.
func resolveRemotely(command *writeCommand, read *service.RemoteRead) (err error) {
	if !command.isUnresolved {
		return nil
	}
	command.isUnresolved = false
	if !command.isSetAdd() {
		command.mayNameCollection = command.mayNameCollection || read.HasCollectionType(command.names[0])
		return nil
	}
	for i := 0; i < len(command.names) && !command.hasDroppedMember && err == nil; i++ {
		command.hasDroppedMember, err = read.IsDroppedByRollout(slices.Concat(command.prefix, command.names[i]))
	}
	return err
}

// resolveCountsRemotely is writePlan.resolveCounts with the upstream's state at index.
func (s *session) resolveCountsRemotely(plan *writePlan, index uint64) error {
	queries := make([]service.KeyQuery, len(plan.deferredCounts))
	for i, deferred := range plan.deferredCounts {
		queries[i].Key = deferred.key
	}
	// The write has committed, so this must not fail for memory. The result is smaller than the command.
	reserveNothing := func(int) error { return nil }
	before, err := s.server.service.ReadRemotely(s.server.ctx, s.caller, queries, index, 0, reserveNothing)
	if err != nil {
		return err
	}
	return plan.resolveCounts(func(key []byte) (bool, error) {
		_, found, err := before.GetRecord(key)
		return found, err
	})
}
