package system

import (
	"fmt"
	"strconv"
	"time"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
)

// The lost history cannot be asked how far it got, and may itself stem from a
// restore that the saved state predates. So the wall clock numbers histories: history N
// begins N milliseconds after historyEpoch, at index N * IndexesPerHistory. A later
// one starts beyond any that averaged under 50,000 transactions a second.
const (
	IndexesPerHistory = 50
	// LaggingIndexMargin is how far a lost leader may have been ahead of a surviving voter.
	LaggingIndexMargin = 1_000_000_000
	// MaxClockSkew is how far one host's clock may lag another's.
	MaxClockSkew = 5 * time.Minute
	// maxFirstIndex leaves 10^13 indexes below 10^14, from which Lua prints numbers
	// inexactly. The clock reaches it in 2082.
	maxFirstIndex = 90_000_000_000_000
)

var historyEpoch = time.Date(2025, time.January, 1, 0, 0, 0, 0, time.UTC)

// HistorySource describes the newest known state of the history that a new one replaces.
type HistorySource struct {
	History, Index uint64
	Time           time.Time
}

// ChooseHistory returns the number of a history that begins at now, and whose
// first index exceeds that of source and afterIndex+1, at which a watch may resume.
func ChooseHistory(source HistorySource, afterIndex uint64, now time.Time) (uint64, error) {
	if source.Time.Sub(now) > MaxClockSkew && afterIndex == 0 {
		return 0, fmt.Errorf(
			"the clock reads %s, before the saved state's time %s; correct it, or pass --after-index with "+
				"an index that the lost history never reached",
			now.Format(time.RFC3339), source.Time.Format(time.RFC3339))
	}
	if source.Time.Before(historyEpoch) { // An empty store has no time.
		source.Time = historyEpoch
	}
	countMillisecondsSince := func(start time.Time) uint64 { return uint64(max(now.Sub(start).Milliseconds(), 0)) }
	// The second term prevails only if the source's history ran ahead of the clock.
	sourceHistory := min(max(source.History, source.Index/IndexesPerHistory), maxFirstIndex)
	history := 1 +
		max(countMillisecondsSince(historyEpoch), sourceHistory+countMillisecondsSince(source.Time),
			(min(afterIndex, maxFirstIndex)+1)/IndexesPerHistory)
	if history > maxFirstIndex/IndexesPerHistory {
		return 0, fmt.Errorf("the new history would start beyond index %d; check the clock (%s) and --after-index",
			uint64(maxFirstIndex), now.Format(time.RFC3339))
	}
	return history, nil
}

// Restore records that the indexes in (BackupIndex, FirstIndex) belong to a
// history that was lost.
type Restore struct {
	BackupIndex uint64 `json:"backup_index"`
	FirstIndex  uint64 `json:"first_index"`
	// The operator knew of the lost writes of DiscardedHistory up to DiscardedIndex, if that is set.
	DiscardedHistory uint64 `json:"discarded_history,omitempty"`
	DiscardedIndex   uint64 `json:"discarded_index,omitempty"`
	// Voters found the new history.
	Voters []Site `json:"voters,omitempty"`
	// DroppedVoters are those of the lost history that the restore has left out or moved.
	DroppedVoters []Site `json:"dropped_voters,omitempty"`
	// The operator has kept KeptTokens, or with TrustsBackup every credential, whatever was revoked.
	KeptTokens   []string `json:"kept_tokens,omitempty"`
	TrustsBackup bool     `json:"trusts_backup,omitempty"`
	// IsVouch is set if the first state is that of a leader after a vouch, and no backup's.
	IsVouch bool `json:"vouch,omitempty"`
	// KeptTerm and KeptIndex are those of the last block beyond BackupIndex that the leader of a vouch has taken from
	// its Raft log. The writes of those blocks are kept, although their indexes count as lost.
	KeptTerm  uint64 `json:"kept_term,omitempty"`
	KeptIndex uint64 `json:"kept_index,omitempty"`
	// isFounding is set by ListIndexGaps, for the indexes before the cluster's first.
	isFounding bool
}

// PutRestore returns the operation that records how history began.
func PutRestore(history uint64, restore Restore) kv.Op {
	return Restores.Put(strconv.FormatUint(history, 10), restore)
}

// FindRestore returns the restore that began history, if one did.
func FindRestore(state kv.Reader, history uint64) (Restore, bool, error) {
	return Restores.Get(state, strconv.FormatUint(history, 10))
}

// HasLost reports whether index belongs to a history that r replaced.
func (r Restore) HasLost(index uint64) bool { return r.BackupIndex < index && index < r.FirstIndex }

// HasKept reports whether r has kept every write up to the block of term that ends at index. One leader seals
// all blocks of a term, so that block precedes the last kept one, or adds no write to it.
func (r Restore) HasKept(term, index uint64) bool {
	return term == r.KeptTerm && r.BackupIndex < index && index <= r.KeptIndex
}

// CheckIndex returns HistoryMismatch if one of restores has lost index.
func CheckIndex(restores []Restore, index uint64) error {
	for _, restore := range restores {
		if !restore.HasLost(index) {
			continue
		}
		if restore.isFounding {
			return errcode.New(errcode.HistoryMismatch,
				"index %d is not of this cluster, which was founded at index %d", index, restore.FirstIndex)
		}
		cause := "the cluster was restored from a backup"
		if restore.IsVouch {
			cause = "a vouch made the cluster continue from its state"
		}
		return errcode.New(errcode.HistoryMismatch,
			"index %d was lost when %s at index %d; the new history starts at index %d",
			index, cause, restore.BackupIndex, restore.FirstIndex)
	}
	return nil
}
