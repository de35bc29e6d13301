package rollout

import (
	"bytes"
	"iter"
	"slices"

	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
)

// FollowWrite returns the operations on the entries of rollouts that must accompany an ordinary write, so that it
// reaches every site. resolved is its net effect on the base. submitted is what the client sent, and decides which
// entries go: the deletion of a key that only a rollout has, or a replacement that puts the value of the base again,
// resolves to nothing.
//
// pointOps and rangeOps concern different keys, so their order does not matter.
func (in *Input) FollowWrite(submitted, resolved *writeset.Set) (pointOps, rangeOps []kv.Op, err error) {
	rollouts := in.Overlays.selectKind(system.OverlayRollout)
	if len(rollouts) == 0 {
		return nil, nil, nil
	}
	next := &writeset.Stack{Base: in.State}
	next.Push(writeset.Layer{Set: resolved})
	for _, overlay := range rollouts {
		for _, deleted := range submitted.ListDeletedRanges(kv.User, overlay.GetKeys()) {
			if keys := overlay.ID.BuildEntryRange(deleted); HasEntry(in.State, overlay.ID, deleted) {
				rangeOps = append(rangeOps,
					kv.Op{Kind: kv.DeleteRange, Space: kv.System, Key: keys.Start, End: keys.End})
			}
		}
		for op := range submitted.ScanPoints(kv.User, overlay.GetKeys()) {
			entry, isStaged := in.State.GetItem(kv.System, overlay.ID.BuildEntryKey(op.Key))
			if !isStaged || len(submitted.ListDeletedRanges(kv.User, op.Range())) > 0 {
				continue
			}
			puts, followsDelete := submitted.ListLastPuts(kv.User, op.Key)
			if followsDelete || slices.ContainsFunc(puts, func(put *kv.Op) bool { return put.ExpiresAt == 0 }) {
				pointOps = append(kv.GrowOps(pointOps, 1), overlay.ID.BuildEntryDeletion(op.Key))
			} else if staged := system.DecodeOverlayEntry(&entry); IsDropped(&staged) {
				if dropped := buildDroppedOp(next, op.Key, in.Time); !isSameChange(&dropped, &staged) {
					pointOps = append(kv.GrowOps(pointOps, 1), overlay.ID.BuildEntryOp(&dropped))
				}
			} else if err := checkHiding(next, op.Key, &staged); err != nil {
				return nil, nil, err
			}
		}
	}
	return pointOps, rangeOps, in.checkEntryFreezes(rollouts, kv.ConcatOps(pointOps, rangeOps))
}

// checkHiding refuses a temporary value of key in state that the staged entry could not hide. Without that, the
// finished rollout could not become a version for as long as that value lives.
func checkHiding(state kv.Reader, key []byte, staged *kv.Op) error {
	stored, err := versions.LoadValues(state, key)
	if err != nil {
		return err
	}
	finished := versions.CombineValues(new(versions.BuildItem(staged)), stored.GetTemporary(), true)
	return finished.CheckHiddenSize(key)
}

// checkEntryFreezes refuses ops if they change an entry of overlays for a frozen key.
func (in *Input) checkEntryFreezes(overlays Overlays, ops []kv.Op) error {
	var writes *writeset.Set
	return in.checkFreezes(func(keys kv.Range) bool {
		if writes == nil {
			writes = writeset.New(ops)
		}
		for _, overlay := range overlays {
			for range writes.Diff(in.State, kv.System, overlay.ID.BuildEntryRange(keys)) {
				return true
			}
		}
		return false
	})
}

// IsDropped reports whether the decoded entry of a rollout says that the new version lacks its key.
func IsDropped(staged *kv.Op) bool {
	return staged.Kind == kv.Delete || versions.IsTemporary(new(versions.BuildItem(staged)))
}

// ChangesValue reports whether the staged operation on key gives it other bytes than the entry of the base, which may
// be hidden. An input with a ttl stages every key. One that only gets a new deadline has nothing that a stage could
// test, so no site needs to store or serve it.
func ChangesValue(state kv.Reader, key []byte, staged *kv.Op) bool {
	if IsDropped(staged) {
		return true
	}
	values, err := versions.LoadValues(state, key)
	entry := values.GetEntry()
	return err != nil || entry == nil || !bytes.Equal(entry.Value, staged.Value)
}

// MatchChangedValues returns a function that reports whether the rollout with id stages one of keys that satisfies
// ChangesValue. It caches its results, because sites share their prefixes.
func MatchChangedValues(state kv.Reader, id system.OverlayID) func(keys kv.Range) bool {
	results := map[[2]string]bool{}
	return func(keys kv.Range) bool {
		bounds := [2]string{string(keys.Start), string(keys.End)}
		if result, found := results[bounds]; found {
			return result
		}
		results[bounds] = false
		for entry := range state.Scan(kv.System, id.BuildEntryRange(keys)) {
			if ChangesValue(state, entry.Key[system.OverlayEntryPrefixSize:], new(system.DecodeOverlayEntry(&entry))) {
				results[bounds] = true
				break
			}
		}
		return results[bounds]
	}
}

func isSameChange(a, b *kv.Op) bool {
	return a.Kind == b.Kind && versions.IsSameValue(new(versions.BuildItem(a)), new(versions.BuildItem(b)))
}

// buildDroppedOp returns what a site sees of a key that a rollout drops: the temporary value that the base hides,
// or nothing. Without that copy, the rollout would lift a block that an apply of the same version keeps.
func buildDroppedOp(state kv.Reader, key []byte, now kv.Instant) kv.Op {
	hidden, _ := versions.HiddenValues.LoadValue(state, key) // A damaged record fails every write of its key.
	if versions.SelectLive(hidden, now) != nil && versions.IsTemporary(hidden) {
		return versions.BuildPutOp(key, hidden)
	}
	return versions.BuildPutOp(key, nil)
}

// BuildExpiryOp returns the operation that ends the entry with entryKey, if that has expired at now. Readers ignore
// time, so the entry must become that of a dropped key. Deleting it would show the previous version again.
// c may be nil.
func (c *Catalog) BuildExpiryOp(state kv.Reader, entryKey []byte, now kv.Instant) (op kv.Op, isExpired bool) {
	id, key, isEntry := system.ParseOverlayEntryKey(entryKey)
	hasID := func(overlay *system.Overlay) bool { return overlay.ID == id }
	if !isEntry || c == nil || !slices.ContainsFunc(c.rollouts, hasID) {
		return op, false
	}
	if entry, found := state.GetItem(kv.System, entryKey); !found || !now.HasReached(entry.GetDeadline()) {
		return op, false
	}
	dropped := buildDroppedOp(state, key, now)
	if len(dropped.Value) > versions.MaxRevealedSize { // Expiry is never staged. The completion reveals it.
		dropped = versions.BuildPutOp(key, nil)
	}
	return id.BuildEntryOp(&dropped), true
}

// AppendExpiringEntries yields items, and then the entries of the rollouts in state that have an expiry.
func AppendExpiringEntries(items iter.Seq[kv.Item], state kv.Reader) iter.Seq[kv.Item] {
	return func(yield func(kv.Item) bool) {
		for item := range items {
			if !yield(item) {
				return
			}
		}
		overlays, _ := system.ListOverlays(state) // Keys must expire even if a record is damaged.
		for _, overlay := range overlays {
			if overlay.Kind != system.OverlayRollout || overlay.HasEnded() {
				continue
			}
			for entry := range state.Scan(kv.System, overlay.ID.BuildEntryRange(kv.Range{})) {
				if entry.ExpiresAt != 0 && !yield(entry) {
					return
				}
			}
		}
	}
}
