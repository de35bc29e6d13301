package archive

import (
	"bytes"
	"cmp"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
)

// Action is what a transaction has done to a key.
type Action string

// The actions. In an overlay, ActionDelete hides the key of the base, and ActionUnset and ActionAbort
// show it again.
const (
	ActionPut         Action = "put"
	ActionDelete      Action = "delete"
	ActionDeleteRange Action = "delete range"
	ActionUnset       Action = "unset"
	ActionAbort       Action = "abort"
)

// Change is the effect of one transaction on a key, in the base or in one overlay.
type Change struct {
	Index           uint64
	Time            time.Time
	Author, Message string
	// Override is set if the transaction has bypassed guards and freezes.
	Override bool
	Action   Action
	// Range is that of ActionDeleteRange.
	Range     kv.Range
	ExpiresAt time.Time
	// Overlay is empty for the base. Otherwise it is a system.OverlayKind, or "overlay" if the transaction does not
	// say which. Selectors then pick the sites, as of this transaction.
	Overlay   string
	Selectors []system.Selector

	// value is nil unless the query needs it and the archive has all of it. If the search has not kept it,
	// valuePage has its operation.
	value     []byte
	valuePage *pageReference
	id        changeID
	overlayID string
	// isWithdrawal is set for the removal of a range of an overlay's entries, which may not include the key.
	// rolloutStart is zero unless the transaction has the rollout's record.
	isWithdrawal bool
	rolloutStart struct {
		index uint64
		time  int64
	}
}

// commit holds what the changes of one transaction share. It refers to no decoder's buffer.
type commit struct {
	Change
	position block.Position
	overlays map[system.OverlayID]system.Overlay
}

func describeCommit(source *block.Block, transaction *block.Transaction) *commit {
	described := &commit{position: source.Position(), Change: Change{
		Index: transaction.Index, Time: time.Unix(0, source.Time).UTC(), Author: transaction.Author,
		Message: transaction.Message, Override: transaction.Override,
	}}
	described.overlays = map[system.OverlayID]system.Overlay{}
	for _, op := range transaction.Ops {
		if record, isRecord := decodeOverlayRecord(&op); isRecord {
			described.overlays[record.ID] = record
		}
	}
	return described
}

// subject is the user keys that an operation changes.
type subject struct {
	// Unless isRange is set, the subject is keys.Start alone.
	keys    kv.Range
	isRange bool
	// isInOverlay is clear for the base.
	isInOverlay bool
	overlayID   system.OverlayID
}

func (s *subject) contains(key []byte) bool {
	return s.isRange && s.keys.Contains(key) || bytes.Equal(s.keys.Start, key)
}

// findSubject decides what the tables index: the operations on user keys and on the entries of overlays, and the
// abort of a rollout, which withdraws its entries without an operation on them.
func findSubject(op *kv.Op) (_ subject, isFound bool) {
	if op.Space == kv.User {
		keys := kv.Range{Start: op.Key, End: op.End}
		return subject{keys: keys, isRange: op.Kind == kv.DeleteRange}, op.Kind != kv.Restate
	}
	if id, key, isEntry := system.ParseOverlayEntryKey(op.Key); isEntry {
		// A range of entries is deleted once no site sees them, or with the base's: see findDeletedEntries.
		isChange := op.Kind == kv.Put || op.Kind == kv.Delete
		return subject{keys: kv.Range{Start: key}, isInOverlay: true, overlayID: id}, isChange
	}
	record, isRecord := decodeOverlayRecord(op)
	isAbort := isRecord && record.Kind == system.OverlayRollout && record.State == system.OverlayAborted
	return subject{keys: record.GetKeys(), isRange: true, isInOverlay: true, overlayID: record.ID}, isAbort
}

// findDeletedEntries reports whether op deletes a range of an overlay's entries that would include one for key.
func findDeletedEntries(op *kv.Op, key []byte) (_ subject, isFound bool) {
	id, _, isEntry := system.ParseOverlayEntryKey(op.Key)
	isDeletion := isEntry && op.Space == kv.System && op.Kind == kv.DeleteRange
	return subject{keys: kv.Range{Start: key}, isRange: true, isInOverlay: true, overlayID: id},
		isDeletion && op.Range().Contains(id.BuildEntryKey(key))
}

func decodeOverlayRecord(op *kv.Op) (record system.Overlay, isRecord bool) {
	if op.Space != kv.System || op.Kind != kv.Put || !system.Overlays.Contains(op.Key) {
		return record, false
	}
	record, err := system.Overlays.Decode(kv.Item{Key: op.Key, Value: op.Value})
	return record, err == nil
}

func (c *commit) describeOp(op *selectedOp, needsValue bool) Change {
	change, value, isPut := c.Change, op.Value, op.Kind == kv.Put
	if op.isInOverlay {
		record := c.overlays[op.overlayID]
		change.overlayID, change.Selectors = op.overlayID.String(), record.Selectors
		change.Overlay = cmp.Or(string(record.Kind), "overlay")
		value, isPut = system.ParseOverlayEntryValue(op.Value)
		isPut, change.isWithdrawal = isPut || op.isValueUnknown, op.isRange
		if record.Rollout != nil && len(record.Rollout.Stages) > 0 {
			first := record.Rollout.Stages[0]
			change.rolloutStart.index, change.rolloutStart.time = first.Index, max(0, first.Time.UnixNano())
		}
	}
	switch {
	case op.isInOverlay && op.Kind == kv.DeleteRange:
		change.Action, change.Overlay = ActionUnset, string(system.OverlayRollout)
	case op.isInOverlay && op.isRange:
		change.Action = ActionAbort
	case op.isInOverlay && op.Kind == kv.Delete:
		change.Action = ActionUnset
	case op.isRange:
		change.Action, change.Range = ActionDeleteRange, kv.Range{Start: bytes.Clone(op.Key), End: bytes.Clone(op.End)}
	case !isPut:
		change.Action = ActionDelete
	default:
		change.Action = ActionPut
		if op.ExpiresAt != 0 {
			change.ExpiresAt = time.Unix(0, op.ExpiresAt).UTC()
		}
		if needsValue && !op.isValueUnknown {
			change.value = append([]byte{}, value...)
		}
	}
	return change
}

// isRemoval reports whether the base, or the overlay of c, has nothing for the key afterwards.
func (c *Change) isRemoval() bool {
	isTombstone := c.Action == ActionDelete && c.overlayID != ""
	return c.Action != ActionPut && !isTombstone
}
