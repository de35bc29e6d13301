package versions

import (
	"testing"

	"github.com/hulvane/epilog/internal/model/txn"
)

func TestPreviousUndoesADeletionThatTheThirdReleaseRecorded(t *testing.T) {
	scope := Scope{MarkIndex: 10}
	applied := scope.SelectApplied([]Version{{Index: 20, UndoSize: 1, DeleteCount: 1}, {Index: 10, PutCount: 1}})
	if index, _, err := FindTarget(nil, applied, txn.PreviousVersion); index != 19 || err != nil {
		t.Errorf("previous = %d, error = %v, expected index 19, just before the deletion", index, err)
	}
}
