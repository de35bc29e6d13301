package versions

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/errcode"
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

func TestPreviousRefusesToGuessWhetherTheSecondReleaseDeleted(t *testing.T) {
	for name, test := range map[string]struct {
		steps          []string
		expectsRefusal bool
	}{
		"deletion after an edit":    {[]string{"put c=1", "delete"}, true},
		"empty apply after an edit": {[]string{"put c=1", "apply"}, true},
		"deletion without an edit":  {[]string{"delete"}, false},
		"apply that keeps a key":    {[]string{"put c=1", "apply a=1"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := &upgradeFixture{fixture: fixture{t: t, index: 1}, indexes: map[string]uint64{}}
			f.runStep("first: apply a=1 b=1")
			for _, step := range test.steps {
				if f.indexes["last"] = f.index + 1; step == "delete" {
					f.commitEarlierDeletion()
				} else {
					f.runStep(step)
				}
			}
			f.runStep("apply a=2")
			f.index++ // The second release wrote no retirement records.
			retirements := kv.DeletePrefix(kv.System, getRetirementRange(testPrefix).Start)
			f.state = f.state.ApplyOps(f.index, []kv.Op{retirements})
			f.runStep("upgrade")
			f.runStep("rollback last")
			err := f.checkPreviousIndex(f.indexes["first"])
			if !test.expectsRefusal {
				testutil.RequireNoError(t, err)
				return
			}
			for _, index := range []uint64{f.indexes["last"] - 1, f.indexes["first"]} {
				if errcode.Of(err) != errcode.NotFound || !strings.Contains(err.Error(), fmt.Sprint("--to ", index)) {
					t.Errorf("error = %v, expected a refusal that names index %d", err, index)
				}
			}
		})
	}
}

// The leader labels a conditional publication as it does one of the third release's command.
func TestPreviousComparesTheLifetimesOfConditionalPublicationsExactly(t *testing.T) {
	const target, renewed = "target: apply p=2 a=1/200h", "apply p=3 a=1/200h d=1@99h"
	for name, steps := range map[string][]string{
		"ttl within 1%":        {target, "apply p=2 a=1/201h"},
		"deadline within 5 s":  {target, "apply p=2 a=1/199h59m2s"},
		"after a rollback":     {"b: apply p=2 a=1/200h", "apply p=3", "target: rollback b", "apply p=2 a=1/201h"},
		"expires_at within 1%": {target + " d=1@999h", "apply p=2 a=1/200h d=1@998h"},
		"renewals":             {target, renewed, renewed, "upgrade", renewed},
		"renewed rollback":     {target, "b: " + renewed, "apply p=4", "step-clock", "rollback b", renewed},
	} {
		t.Run(name, func(t *testing.T) {
			f := &upgradeFixture{fixture: fixture{t: t, index: 1}, now: time.Unix(1, 0), indexes: map[string]uint64{}}
			for _, step := range append([]string{"upgrade-leader", "apply p=1"}, steps...) {
				f.runStep(step)
			}
			testutil.RequireNoError(t, f.checkPreviousIndex(f.indexes["target"]))
		})
	}
}

// The request is the one that the third release's command sends for an unchanged expires_at after a delay of 3 s.
func TestPreviousUndoesAConditionalPublicationThatMovesADeadlineSlightly(t *testing.T) {
	f := &upgradeFixture{fixture: fixture{t: t, index: 1}, now: time.Unix(1, 0), indexes: map[string]uint64{}}
	for _, step := range []string{
		"upgrade-leader", "apply p=1", "target: apply p=2 a=1/200h500us", "apply p=2 a=1/199h59m3s500us",
	} {
		f.runStep(step)
	}
	testutil.ExpectFailure(t, "A rollback can take a program's conditional publication for a repeat", func() error {
		return f.checkPreviousIndex(f.indexes["target"])
	})
}
