package versions

import (
	"fmt"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
)

// commitEarlierDeletion deletes the prefix as the third release did, without IsDeletion.
func (f *upgradeFixture) commitEarlierDeletion() {
	f.commitVersion(Version{}, kv.DeletePrefix(kv.User, testPrefix))
	kept, err := List(f.state, testPrefix)
	testutil.RequireNoError(f.t, err)
	kept[0].IsDeletion = false
	f.state = f.state.ApplyOps(f.index, []kv.Op{records.Put(kept[0].formatName(), kept[0])})
}

func TestPreviousUndoesADeletionThatTheThirdReleaseRecorded(t *testing.T) {
	for name, laterSteps := range map[string][]string{
		"newest version":           nil,
		"before an apply":          {"apply a=2", "rollback deletion"},
		"before an upgraded apply": {"upgrade", "apply a=2", "rollback deletion"},
	} {
		t.Run(name, func(t *testing.T) {
			f := &upgradeFixture{fixture: fixture{t: t, index: 1}, indexes: map[string]uint64{}}
			for _, step := range []string{"apply a=1 b=1", "put c=1", "apply a=1", "put c=2"} {
				f.runStep(step)
			}
			f.commitEarlierDeletion()
			deletionIndex := f.index
			f.indexes["deletion"] = deletionIndex
			for _, step := range laterSteps {
				f.runStep(step)
			}
			kept, err := List(f.state, testPrefix)
			testutil.RequireNoError(t, err)
			scope, err := LoadScope(f.state, testPrefix)
			testutil.RequireNoError(t, err)
			applied := scope.SelectApplied(kept)
			if index, _, err := FindTarget(nil, applied, txn.PreviousVersion); index != deletionIndex-1 || err != nil {
				t.Errorf("previous = %d, error = %v, expected index %d", index, err, deletionIndex-1)
			}
			for _, version := range applied {
				if version.IsDeletion != (version.Index == deletionIndex) {
					t.Errorf("IsDeletion = %v at index %d, expected only at %d", version.IsDeletion, version.Index,
						deletionIndex)
				}
			}
		})
	}
}

// checkPreviousIndex returns an error unless a rollback to the previous version restores expectedIndex.
func (f *upgradeFixture) checkPreviousIndex(expectedIndex uint64) error {
	index, err := f.findPreviousIndex()
	if err == nil && index != expectedIndex {
		err = fmt.Errorf("previous = %d, expected %d", index, expectedIndex)
	}
	return err
}

func TestPreviousUndoesADeletionThatTheSecondReleaseRecorded(t *testing.T) {
	f := &upgradeFixture{fixture: fixture{t: t, index: 1}, indexes: map[string]uint64{}}
	f.runStep("apply a=1")
	f.runStep("put c=1")
	f.commitEarlierDeletion()
	f.indexes["deletion"] = f.index
	f.runStep("apply a=2")
	f.index++ // The second release wrote no retirement records.
	f.state = f.state.ApplyOps(f.index, []kv.Op{kv.DeletePrefix(kv.System, getRetirementRange(testPrefix).Start)})
	f.runStep("upgrade")
	f.runStep("rollback deletion")
	testutil.ExpectFailure(t, "A rollback can undo the edits before a deletion by the second release", func() error {
		return f.checkPreviousIndex(f.indexes["deletion"] - 1)
	})
}

// The leader labels such a publication as it does one of the third release's command.
func TestPreviousUndoesAConditionalPublicationThatChangesATTLSlightly(t *testing.T) {
	f := &upgradeFixture{fixture: fixture{t: t, index: 1}, now: time.Unix(1, 0), indexes: map[string]uint64{}}
	for _, step := range []string{"upgrade-leader", "apply p=1", "target: apply p=2 a=1/200h", "apply p=2 a=1/201h"} {
		f.runStep(step)
	}
	testutil.ExpectFailure(t, "A rollback can take a program's conditional publication for a repeat", func() error {
		return f.checkPreviousIndex(f.indexes["target"])
	})
}
