package policy

import (
	"errors"
	"strconv"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/kv/kvtest"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

func (f *fixture) resolveRollback(index uint64, past *txn.PastState, unixTime int64) (*Resolution, error) {
	intent := &txn.Intent{Target: strconv.FormatUint(index, 10), PastState: past}
	ops := parseOps("-r/* @r/")
	return ResolvePublication(f.state, &txn.Publication{Prefix: testPrefix, IsComplete: true, Intent: intent},
		ops, writeset.New(ops), unixTime, true)
}

func TestRollbackRestoresNoKeyWhoseDeadlineHasPassed(t *testing.T) {
	// Each expiring key has the deadline 1.
	for unixTime, expected := range map[int64]string{0: "r/a=1 r/b~1 r/c~1", 1: "r/a=1"} {
		f := &fixture{t: t, index: 1}
		index := f.publishPuts("r/a=1 r/b~1 r/c~1")
		f.publishPuts("r/a=2 r/c=2")
		resolution, err := f.resolveRollback(index, nil, unixTime)
		testutil.RequireNoError(t, err)
		if f.commitOps(resolution.Ops...); formatState(f.state) != expected {
			t.Errorf("keys at time %d = %q, expected %q", unixTime, formatState(f.state), expected)
		}
	}
}

func TestRollbackAddsLaterClockStepsToADeadline(t *testing.T) {
	f := &fixture{t: t, index: 1}
	index := f.publishPuts("r/a=1 r/b~1")
	f.publishPuts("r/a=2")
	f.commitOps(system.ClockStepRecords.Put("", system.ClockSteps{
		{Index: index - 1, Size: time.Minute}, {Index: index, Size: time.Hour},
	}))
	resolution, err := f.resolveRollback(index, nil, int64(time.Hour))
	testutil.RequireNoError(t, err)
	f.commitOps(resolution.Ops...)
	if item, _ := f.state.GetItem(kv.User, []byte("r/b")); item.ExpiresAt != int64(time.Hour)+1 {
		t.Errorf("deadline of r/b = %d, expected an hour after 1", item.ExpiresAt)
	}
}

func TestRollbackToAnUnkeptIndexNeedsEveryReplacedKey(t *testing.T) {
	state := kvtest.Model{}.ApplyOps(2, parseOps("r/a=1 r/b=1 r/c=1"))
	f := &fixture{t: t, index: 4, state: state.ApplyOps(3, parseOps("r/a=2 r/d=2")).ApplyOps(4, parseOps("-r/b"))}
	var items []kv.Item
	for item := range state.Scan(kv.User, kv.Range{}) {
		items = append(items, item)
	}
	// The second is what a node read at index 3.
	for _, past := range []*txn.PastState{nil, {Items: items[:1], OmittedCount: 2}} {
		if _, err := f.resolveRollback(2, past, 0); !errors.Is(err, txn.ErrPastStateNeeded) {
			t.Errorf("error for %+v = %v, expected a request for the keys", past, err)
		}
	}
	for _, past := range []*txn.PastState{{Items: items[:2], OmittedCount: 1}, {Items: items}} {
		resolution, err := f.resolveRollback(2, past, 0)
		testutil.RequireNoError(t, err)
		if actual := formatState(f.state.ApplyOps(5, resolution.Ops)); actual != formatState(state) {
			t.Errorf("keys for %+v = %q, expected %q", past, actual, formatState(state))
		}
	}
}
