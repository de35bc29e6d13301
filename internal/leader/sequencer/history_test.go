package sequencer

import (
	"strconv"
	"testing"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

func TestLeaderRefusesConditionsOnLostIndexes(t *testing.T) {
	const backupIndex, lostIndex, firstIndex = 10, 50, 100
	h := newHarness(t)
	h.writeOps(blocktest.Put("app/a", "1"), system.PutRestore(2, system.Restore{
		BackupIndex: backupIndex, FirstIndex: firstIndex,
	}))
	h.state = h.state.StartHistory(block.Position{History: 2, Sequence: h.state.Position().Sequence, Index: firstIndex})
	h.electLeader(2)
	requireUnchanged := func(indexes ...uint64) txn.Request {
		request := txn.Request{Ops: []kv.Op{blocktest.Put("other", "1")}}
		for _, index := range indexes {
			request.Conditions = append(request.Conditions, txn.Condition{
				Keys: kv.PrefixRange([]byte("app/")), Target: txn.ModIndex, Comparison: txn.Less, Number: index + 1,
			})
		}
		return request
	}
	h.expectCode(requireUnchanged(lostIndex), errcode.HistoryMismatch)
	h.expectCode(requireUnchanged(lostIndex, firstIndex), errcode.HistoryMismatch)
	h.expectCode(txn.Request{Ops: []kv.Op{blocktest.Put("other", "1")}, BaseIndex: lostIndex}, errcode.HistoryMismatch)
	rollback := buildPublication(txn.Publication{
		NotPublishedSince: firstIndex, Intent: &txn.Intent{Target: strconv.Itoa(lostIndex)},
	})
	rollback.BaseIndex = firstIndex
	h.expectCode(rollback, errcode.HistoryMismatch)
	if result := h.expectCode(requireUnchanged(backupIndex, firstIndex), ""); result.ConditionFailed {
		t.Error("a condition on indexes of this history failed")
	}
}

// A vouch has kept the key with its lost index, which the lost voters may have given to another write.
func TestLeaderRefusesConditionThatMatchesALostIndex(t *testing.T) {
	const firstIndex = 100
	h := newHarness(t)
	backupIndex := h.state.Position().Index
	h.writeOps(blocktest.Put("lock", "1"), system.PutRestore(2, system.Restore{
		BackupIndex: backupIndex, FirstIndex: firstIndex, IsVouch: true,
	}))
	lostIndex := h.state.Position().Index
	h.state = h.state.StartHistory(block.Position{History: 2, Sequence: h.state.Position().Sequence, Index: firstIndex})
	h.electLeader(2)
	swap := txn.Request{
		Conditions: []txn.Condition{txn.RequireModIndex(kv.User, []byte("lock"), lostIndex)},
		Ops:        []kv.Op{blocktest.Put("lock", "2")},
	}
	h.expectCode(swap, errcode.HistoryMismatch)
	h.writeOps(blocktest.Put("lock", "3"))
	if result := h.expectCode(swap, ""); !result.ConditionFailed {
		t.Error("the condition on the lost index holds after the key was written again")
	}
}
