package rollout

import (
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
)

// AbortAtRestore returns what the first state of a new history holds for record, an item of system.Overlays in the
// backup or in the state that a vouch continues. That history starts at now.
//
// An active rollout is aborted there. The lost history may have withdrawn it as broken, and the command that
// checked its sites has ended. An abort by the new leader would be too late, because sites load the first state
// whole and would serve the rollout until that commit arrives. A finished rollout stays, as an applied version
// does: it had passed its stages, and every site had it.
func AbortAtRestore(
	record kv.Item, author string, restore system.Restore, index uint64, now kv.Instant,
) (kv.Item, error) {
	overlay, err := system.Overlays.Decode(record)
	if err != nil || overlay.Kind != system.OverlayRollout || overlay.State != system.OverlayActive {
		return record, err
	}
	var change Change
	note := system.Note{Author: author, Reason: "the cluster was restored from a backup in which it was in progress"}
	if restore.IsVouch {
		note.Reason = "a vouch has continued the cluster from a state in which it was in progress"
	}
	change.addEnd(&overlay, system.OverlayAborted, system.RolloutEnd{Note: note})
	record.Value = change.BuildRecordOps(index, now)[0].Value
	record.ModIndex, record.Version = index, record.Version+1
	return record, nil
}

// DescribeRestoreAborts returns the audit's changes for the results of AbortAtRestore in the history that starts at
// firstIndex. c must be of its first state.
func (c *Catalog) DescribeRestoreAborts(firstIndex uint64) []system.AuditChange {
	var change Change
	for _, overlay := range c.ended.selectKind(system.OverlayRollout) {
		if end := overlay.Rollout.End; end.Index >= firstIndex {
			change.addEnd(overlay, system.OverlayAborted, *end)
		}
	}
	return change.Audit
}
