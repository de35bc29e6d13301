package service

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/leader/audit"
	"github.com/hulvane/epilog/internal/leader/policy"
	"github.com/hulvane/epilog/internal/leader/policy/schema"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

// maxUpdateAttempts bounds the retries of an update that races with updates
// through other nodes.
const maxUpdateAttempts = 16

// memberChangeTimeout covers an election and the several commits of a replacement.
const memberChangeTimeout = 20 * time.Second

// planFunc returns the operations that an administrative change needs in state.
type planFunc func(state kv.Reader) ([]kv.Op, error)

// planOps returns a plan that does not depend on the state.
func planOps(ops ...kv.Op) planFunc {
	return func(kv.Reader) ([]kv.Op, error) { return ops, nil }
}

// updateTable is commitPlan for an administrator.
func updateTable[T any](
	ctx context.Context, s *Service, caller *Caller, table system.Table[T], message string, plan planFunc,
) (uint64, error) {
	if err := caller.CheckAdmin(); err != nil {
		return 0, err
	}
	return s.commitPlan(ctx, caller, table.Range(), message, plan)
}

// updatePolicy is commitPlan for an owner of prefix, whose record in table plan changes.
func updatePolicy[T any](
	ctx context.Context, s *Service, caller *Caller, table system.Table[T], action, prefix string, plan planFunc,
) (uint64, error) {
	if err := caller.checkOwnedPrefix(prefix); err != nil {
		return 0, err
	}
	return s.commitPlan(ctx, caller, table.Range(), action+" "+prefix, plan)
}

// commitPlan commits the result of plan, provided that the system records in keys and otherKeys that plan has read or
// writes are still as it saw them. The request ID of ctx is recorded even if plan has nothing to change, so that
// a delayed attempt cannot undo a later update.
func (s *Service) commitPlan(
	ctx context.Context, caller *Caller, keys kv.Range, message string, plan planFunc, otherKeys ...kv.Range,
) (uint64, error) {
	if err := s.node.CheckReady(); err != nil {
		return 0, err
	}
	for range maxUpdateAttempts {
		if err := s.syncWithLeader(ctx, DefaultReadTimeout); err != nil {
			return 0, err
		}
		request, index, err := s.planUpdate(append([]kv.Range{keys}, otherKeys...), plan)
		if err != nil {
			// An earlier attempt may have caused the state that plan refuses.
			if recorded, _ := s.writeChange(ctx, caller, &txn.Request{IsRetryOnly: true}); recorded.Index != 0 {
				return recorded.Index, nil
			}
			return index, err
		}
		request.Message = getMessage(ctx, message)
		result, err := s.writeChange(ctx, caller, request)
		if err != nil {
			return 0, err
		}
		if !result.ConditionFailed {
			// The change is committed either way. Waiting lets the caller's next
			// request to this node see it.
			_ = s.waitForIndex(ctx, result.Index, DefaultReadTimeout)
			return cmp.Or(result.Index, index), nil
		}
	}
	return 0, errcode.New(errcode.Overloaded, "%s: %d attempts conflicted with concurrent changes", message,
		maxUpdateAttempts)
}

func (s *Service) planUpdate(tables []kv.Range, plan planFunc) (*txn.Request, uint64, error) {
	view := s.store.Acquire()
	defer view.Release()
	if err := checkUnscoped(view.GetScope(), subjectRecords); err != nil {
		return nil, 0, err
	}
	state, recorders := kv.Reader(view), make([]*recordingReader, len(tables))
	for i, table := range tables {
		recorders[i] = &recordingReader{Reader: state, table: table}
		state = recorders[i]
	}
	ops, err := plan(state)
	index, request := view.Position().Index, &txn.Request{Ops: ops}
	for _, recorder := range recorders {
		request.Conditions = append(request.Conditions, recorder.buildConditions(ops, index)...)
	}
	return request, index, cmp.Or(checkIntact(view), err)
}

func listRecords[T any](read *Read, table system.Table[T]) ([]T, error) {
	if err := read.checkUnscoped(subjectRecords); err != nil {
		return nil, err
	}
	return listStoredRecords(read, table, hidesNone)
}

// listPolicies omits the policies of prefixes that are hidden from the caller.
func listPolicies[T any](read *Read, table system.Table[T]) ([]T, error) {
	if err := read.checkUnscoped(subjectRecords); err != nil {
		return nil, err
	}
	return listStoredRecords(read, table, read.isHiddenPrefix)
}

// listStoredRecords decodes no record whose name isHidden, and reserves the memory of the others first.
func listStoredRecords[T any](read *Read, table system.Table[T], isHidden func(name string) bool) ([]T, error) {
	var records []T
	err := read.Guard(func() error {
		if err := read.reserveRecords(table.Range(), isHidden); err != nil {
			return err
		}
		for stored := range read.view.ScanRecords(kv.System, table.Range()) {
			if name := string(stored.Key[len(table):]); !isHidden(name) {
				record, _, err := table.Get(read.view, name)
				if err != nil {
					return err
				}
				records = append(records, record)
			}
		}
		return nil
	})
	return records, cmp.Or(read.Err(), err)
}

// isHiddenPrefix reports whether the caller may read no key under prefix.
func (r *Read) isHiddenPrefix(prefix string) bool {
	return !slices.ContainsFunc(r.caller.getGrants().read, kv.PrefixRange([]byte(prefix)).Overlaps)
}

func setPolicy[T any](
	ctx context.Context, s *Service, caller *Caller, table system.Table[T], noun, prefix string, record T,
) (uint64, error) {
	return updatePolicy(ctx, s, caller, table, "set "+noun, prefix, planOps(table.Put(prefix, record)))
}

func deletePolicy[T any](
	ctx context.Context, s *Service, caller *Caller, table system.Table[T], noun, prefix string, plan planFunc,
) (uint64, error) {
	return updatePolicy(ctx, s, caller, table, "delete "+noun, prefix, func(state kv.Reader) ([]kv.Op, error) {
		if _, found := state.GetItem(kv.System, table.Key(prefix)); !found {
			return nil, errcode.New(errcode.NotFound, "prefix %q has no %s", prefix, noun)
		}
		return plan(state)
	})
}

// ListGuards returns the guards on keys that the caller may read.
func (r *Read) ListGuards() ([]system.Guard, error) {
	return listPolicies(r, system.Guards)
}

// ListStoredGuards is ListGuards, except that a scoped follower lists the guards of its own keys instead of failing.
// That suffices for a read. A write may concern any key, and would take a missing guard for an absent one.
func (r *Read) ListStoredGuards() ([]system.Guard, error) {
	return listStoredRecords(r, system.Guards, r.isHiddenPrefix)
}

// SetGuard creates or replaces a guard. Unless unchangedSince is 0, it keeps one that was set after that index.
func (s *Service) SetGuard(
	ctx context.Context, caller *Caller, guard system.Guard, unchangedSince uint64,
) (uint64, error) {
	isNegative := func(limit *int) bool { return limit != nil && *limit < 0 }
	limits := []*int{&guard.MaxValueSize, guard.MaxDeletePercent, guard.MaxAddPercent, guard.MaxChangePercent}
	if slices.ContainsFunc(limits, isNegative) {
		return 0, errcode.New(errcode.InvalidRequest,
			"max_value_size, max_delete_percent, max_add_percent and max_change_percent must not be negative")
	}
	if _, err := policy.CompileKeyRules(&guard); err != nil {
		return 0, errcode.New(errcode.InvalidRequest, "%v", err)
	}
	if guard.RequireStages != "" {
		_, err := system.ParseStages(guard.RequireStages)
		if err = cmp.Or(err, s.requireFormat3("a guard that requires stages")); err != nil {
			return 0, err
		}
	}
	if guard.Schema != "" {
		if err := schema.CheckText(guard.Schema); err != nil {
			return 0, errcode.New(errcode.InvalidRequest, "schema: %s", errcode.From(err).Message)
		}
	}
	plan := func(state kv.Reader) ([]kv.Op, error) {
		// A guard exempts the rollback of what it has accepted since its record was written.
		op := system.Guards.Put(guard.Prefix, guard)
		if stored, found := state.GetItem(kv.System, op.Key); found && bytes.Equal(stored.Value, op.Value) {
			return nil, nil
		}
		return []kv.Op{op}, s.checkGuardUnchanged(state, guard.Prefix, unchangedSince)
	}
	return updatePolicy(ctx, s, caller, system.Guards, "set guard", guard.Prefix, plan)
}

// checkGuardUnchanged fails if prefix has a guard that was set after index. Index 0 checks nothing.
func (s *Service) checkGuardUnchanged(state kv.Reader, prefix string, index uint64) error {
	if index == 0 {
		return nil
	}
	if stored, found := state.GetItem(kv.System, system.Guards.Key(prefix)); found && stored.ModIndex > index {
		return errcode.New(errcode.ConditionFailed, "the guard of prefix %q was set at index %d, after it was read at "+
			"index %d; nothing was changed", prefix, stored.ModIndex, index)
	}
	return s.CheckIndex(index)
}

// DeleteGuard removes the guard of prefix. Unless unchangedSince is 0, it keeps one that was set after that index.
func (s *Service) DeleteGuard(
	ctx context.Context, caller *Caller, prefix string, unchangedSince uint64,
) (uint64, error) {
	return deletePolicy(ctx, s, caller, system.Guards, "guard", prefix, func(state kv.Reader) ([]kv.Op, error) {
		return []kv.Op{system.Guards.Delete(prefix)}, s.checkGuardUnchanged(state, prefix, unchangedSince)
	})
}

// ListFreezes returns the freezes of keys that the caller may read.
func (r *Read) ListFreezes() ([]system.Freeze, error) {
	freezes, err := listPolicies(r, system.Freezes)
	origins := map[uint64]system.Freeze{} // One transaction may set thousands, and its audit entry is then large.
	for i := range freezes {
		item, _ := r.view.GetItem(kv.System, system.Freezes.Key(freezes[i].Prefix))
		origin, found := origins[item.ModIndex]
		if !found {
			entry := audit.FindAdministration(r.view, item.ModIndex)
			origin = system.Freeze{Author: entry.Author, Time: entry.Time}
			origins[item.ModIndex] = origin
		}
		freezes[i].Author, freezes[i].Time = origin.Author, origin.Time
	}
	return freezes, cmp.Or(r.Err(), err)
}

// SetFreeze creates or replaces a freeze.
func (s *Service) SetFreeze(ctx context.Context, caller *Caller, freeze system.Freeze) (uint64, error) {
	ctx = WithMessage(ctx, getMessage(ctx, freeze.Reason))
	return setPolicy(ctx, s, caller, system.Freezes, "freeze", freeze.Prefix, freeze)
}

// DeleteFreeze removes the freeze of prefix.
func (s *Service) DeleteFreeze(ctx context.Context, caller *Caller, prefix string) (uint64, error) {
	return deletePolicy(ctx, s, caller, system.Freezes, "freeze", prefix, planOps(system.Freezes.Delete(prefix)))
}

// ChangeMembers lists or changes the voters, and returns them.
func (s *Service) ChangeMembers(
	ctx context.Context, caller *Caller, change peer.MemberChange,
) ([]peer.Member, error) {
	timeout := DefaultReadTimeout
	if change.Action != peer.MemberList {
		if err := cmp.Or(caller.CheckAdmin(), validateMemberChange(&change)); err != nil {
			return nil, err
		}
		if err := s.checkOldVoterRemains(ctx, &change); err != nil {
			return nil, err
		}
		change.RequestID, change.ChangeDigest = identifyChange(ctx)
		change.Deadline = getAttemptDeadline(ctx)
		s.recordMemberRequest(ctx, caller, &change)
		timeout = memberChangeTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	change.Token = caller.secret
	members, err := s.leader.ChangeMembers(ctx, change)
	if err == nil && change.Action == peer.MemberTransfer {
		// The former leader cannot record the request ID. Without the record, a delayed attempt only moves the leader.
		ctx, cancel := context.WithTimeout(ctx, memberRequestTimeout)
		defer cancel()
		_, _ = s.writeChange(ctx, caller, &txn.Request{})
	}
	return members, err
}

func validateMemberChange(change *peer.MemberChange) error {
	if !change.RevokeBefore.IsZero() {
		if change.Action != peer.MemberReplace || change.Name != change.Member.Name {
			return errcode.New(errcode.InvalidRequest, "revoke_before needs a replacement under the same name")
		} else if err := validateRevocationTime(change.RevokeBefore); err != nil {
			return err
		}
	}
	switch change.Action {
	case peer.MemberAdd:
		return validateNode(change.Member.Name, change.Member.Address)
	case peer.MemberReplace:
		return cmp.Or(validateName(change.Name), validateNode(change.Member.Name, change.Member.Address))
	case peer.MemberRemove, peer.MemberTransfer:
		return validateName(change.Name)
	default:
		return errcode.New(errcode.InvalidRequest, `action is %.64q, expected "add", "remove", "replace" or "transfer"`,
			change.Action)
	}
}
