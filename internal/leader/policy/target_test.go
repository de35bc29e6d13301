package policy

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/kv/kvtest"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

func TestRollbackRestoresNoKeyWhoseDeadlineHasPassed(t *testing.T) {
	// Each expiring key has the deadline 1.
	for duration, expected := range map[time.Duration]string{0: "r/a=1 r/b~1 r/c~1", 1: "r/a=1"} {
		f := &fixture{t: t, index: 1}
		index := f.publishPuts("r/a=1 r/b~1 r/c~1")
		f.publishPuts("r/a=2 r/c=2")
		f.advanceTime(duration)
		_, err := f.rollBack(fmt.Sprint(index), false)
		if testutil.RequireNoError(t, err); formatState(f.state) != expected {
			t.Errorf("keys at time %d = %q, expected %q", duration, formatState(f.state), expected)
		}
	}
}

func TestRollbackToAnUnkeptIndexNeedsEveryReplacedKey(t *testing.T) {
	state := kvtest.Model{}.ApplyOps(2, parseOps("r/a=1 r/b=1 r/c=1"))
	start := fixture{t: t, index: 4, state: state.ApplyOps(3, parseOps("r/a=2 r/d=2")).ApplyOps(4, parseOps("-r/b"))}
	items := slices.Collect(versions.ScanPastItems(state, kv.Range{}, new(error)))
	rollBack := func(past *txn.PastState) (string, error) {
		f := start
		_, err := f.publishOps(&txn.Publication{Intent: &txn.Intent{Target: "2", PastState: past}}, nil)
		return formatState(f.state), err
	}
	// The second is what a node read at index 3.
	for _, past := range []*txn.PastState{nil, {Items: items[:1], OmittedCount: 2}} {
		if _, err := rollBack(past); !errors.Is(err, txn.ErrPastStateNeeded) {
			t.Errorf("error for %+v = %v, expected a request for the keys", past, err)
		}
	}
	for _, past := range []*txn.PastState{{Items: items[:2], OmittedCount: 1}, {Items: items}} {
		if actual, err := rollBack(past); err != nil || actual != formatState(state) {
			t.Errorf("keys for %+v = %q, error = %v, expected %q", past, actual, err, formatState(state))
		}
	}
}

func TestRollbackNeedsTheKeysOfARuleSetThatWasUnmarkedAfterTheRead(t *testing.T) {
	nested := []byte("r/n/")
	state := kvtest.Model{}.ApplyOps(2, append(parseOps("r/a=1 r/n/a=1"), versions.BuildMarkOp(nested)))
	state = state.ApplyOps(3, parseOps("r/n/a=2"))
	past := &txn.PastState{Items: []txn.PastItem{txn.NewOmissionAnnotation(nested)}, OmittedCount: 1}
	unmarked := state.ApplyOps(4, []kv.Op{versions.Marks.Delete(string(nested))})
	for expected, state := range map[error]kvtest.Model{nil: state, txn.ErrPastStateNeeded: unmarked} {
		f := fixture{t: t, index: 4, state: state}
		_, err := f.publishOps(&txn.Publication{Intent: &txn.Intent{Target: "2", PastState: past}}, nil)
		if !errors.Is(err, expected) || formatState(f.state) != "r/a=1 r/n/a=2" {
			t.Errorf("keys = %q, error = %v, expected no change and %v", formatState(f.state), err, expected)
		}
	}
}

// applyWithTTL applies the permanent puts, and r/ttl with ttl.
func (f *fixture) applyWithTTL(publication *txn.Publication, puts string, ttl time.Duration) uint64 {
	f.t.Helper()
	op := kv.Op{Key: []byte("r/ttl")}
	op.SetDeadline(f.now.ComputeDeadline(ttl))
	_, err := f.publishOps(publication, append(parseOps(puts), op))
	testutil.RequireNoError(f.t, err)
	return f.index
}

func (f *fixture) requirePreviousIndex(expected uint64) {
	f.t.Helper()
	resolution, err := f.rollBack(txn.PreviousVersion, false)
	if testutil.RequireNoError(f.t, err); resolution.Outcome.RestoredIndex != expected {
		f.t.Errorf("previous = %d, expected %d", resolution.Outcome.RestoredIndex, expected)
	}
}

func TestPreviousUndoesAConditionalPublicationThatMovesADeadlineSlightly(t *testing.T) {
	f := &fixture{t: t, index: 1}
	f.publishPuts("r/p=1")
	const ttl = 200*time.Hour + 500*time.Microsecond
	target := f.applyWithTTL(&txn.Publication{NotPublishedSince: f.index}, "r/p=2", ttl)
	f.advanceTime(time.Minute)
	f.applyWithTTL(&txn.Publication{NotPublishedSince: f.index}, "r/p=2", ttl-time.Minute+3*time.Second)
	f.requirePreviousIndex(target)
}

func TestApplyThatDropsARestoredKeyPastItsNamedDeadlineIsARepeat(t *testing.T) {
	f := &fixture{t: t, index: 1}
	goodIndex := f.publishPuts("r/p=0")
	const feed = "r/p=1 r/named~1"
	f.applyWithTTL(&txn.Publication{}, feed, time.Hour)
	f.publishPuts("r/p=2")
	_, err := f.rollBack(txn.PreviousVersion, false)
	testutil.RequireNoError(t, err)
	f.now.Wall += int64(24 * time.Hour) // After an outage of all voters, only the expires_at has passed.
	f.advanceTime(0)
	f.applyWithTTL(&txn.Publication{}, feed, time.Hour)
	f.requirePreviousIndex(goodIndex)
}

func TestUnchangedRollbackOfUnmarkedPrefixCommitsNothing(t *testing.T) {
	f := &fixture{t: t, index: 1}
	f.commitOps(parseOps("@r/")...)
	f.commitOps(parseOps("r/x/1~1")...)
	index := f.commitOps(parseOps("-r/*")...)
	f.advanceTime(1) // The deadline of the removed value passes.
	intent := &txn.Intent{Target: fmt.Sprint(index)}
	resolution, err := f.publishOps(&txn.Publication{Prefix: []byte("r/x/"), Intent: intent}, nil)
	if testutil.RequireNoError(t, err); len(resolution.Ops) > 0 {
		t.Errorf("operations = %v, expected none", resolution.Ops)
	}
}

func TestExpiredKeyDoesNotKeepAnEmptiedRuleSetFromReturning(t *testing.T) {
	f := &fixture{t: t, index: 1}
	_, err := f.publishOps(&txn.Publication{Prefix: []byte("r/n/")}, parseOps("r/n/old=1"))
	testutil.RequireNoError(t, err)
	f.publishPuts("r/a=1")
	_, err = f.publishOps(&txn.Publication{Prune: true}, parseOps("r/a=2 r/n/new~1"))
	testutil.RequireNoError(t, err)
	f.now = f.now.Add(1) // The deadline of r/n/new passes, but its expiry is not committed yet.
	_, err = f.rollBack(txn.PreviousVersion, false)
	testutil.RequireNoError(t, err)
	const expected = "r/a=1 r/n/old=1"
	if f.advanceTime(0); formatState(f.state) != expected {
		t.Errorf("keys = %q, expected %q", formatState(f.state), expected)
	}
}

func TestTagRestoresATemporaryValueThatAPruningRollbackReplaced(t *testing.T) {
	f := &fixture{t: t, index: 1}
	f.publishPuts("r/a=1")
	index := f.commitOps(parseOps("r/block~short")...)
	long := kv.Op{Key: []byte("r/block"), Value: []byte("long"), ExpiresAt: int64(time.Hour)}
	f.commitOps(long)
	_, err := f.publishOps(&txn.Publication{Tag: "good"}, parseOps("r/a=2"))
	testutil.RequireNoError(t, err)
	goodIndex := f.index
	_, err = f.rollBack(fmt.Sprint(index), true)
	testutil.RequireNoError(t, err)
	f.advanceTime(1)
	const expected = "r/a=2 r/block~long"
	byIndex := *f
	_, err = byIndex.rollBack(fmt.Sprint(goodIndex), false)
	if testutil.RequireNoError(t, err); formatState(byIndex.state) != expected {
		t.Errorf("keys after a rollback to the index = %q, expected %q", formatState(byIndex.state), expected)
	}
	_, err = f.rollBack("good", false)
	testutil.RequireNoError(t, err)
	if formatState(f.state) != expected {
		t.Errorf("keys after a rollback to the tag = %q, expected %q", formatState(f.state), expected)
	}
}

func TestGuardAcceptsTheReturnOfValuesThatWereRenewedBeforeItAndPrunedAfterIt(t *testing.T) {
	f := &fixture{t: t, index: 1}
	f.commitOps(parseOps("r/x~first r/y~first")...)
	f.publishPuts("r/a=1")
	f.commitOps(parseOps("r/x~renewed r/y~renewed")...)
	guard := system.Guards.Put("r/", system.Guard{MaxAddPercent: new(0)})
	f.commitOps(guard)
	_, err := f.publishOps(&txn.Publication{Prune: true}, parseOps("r/a=2"))
	testutil.RequireNoError(t, err)
	guardedLater := *f
	const expected = "r/a=1 r/x~renewed r/y~renewed"
	if _, err = f.rollBack(txn.PreviousVersion, false); err != nil || formatState(f.state) != expected {
		t.Errorf("keys = %q, error = %v, expected %q", formatState(f.state), err, expected)
	}
	guardedLater.commitOps(system.Guards.Put("r/", system.Guard{MaxAddPercent: new(1)}))
	if _, err = guardedLater.rollBack(txn.PreviousVersion, false); errcode.Of(err) != errcode.GuardFailed {
		t.Errorf("error = %v, expected guard_failed from a guard that was set after the prune", err)
	}
}

// An operator freezes the prefix first, and then rolls it back. That must restore as much as without the freeze.
func TestOnlyAFreezeOfANestedRuleSetKeepsItFromReturning(t *testing.T) {
	expectedKeys := map[string]string{"r/": "r/a=1 r/n/m/old=1", "r/n/": "r/a=1", "r/n/m/": "r/a=1"}
	for frozenPrefix, expected := range expectedKeys {
		f := &fixture{t: t, index: 1}
		f.commitOps(versions.BuildMarkOp([]byte("r/n/")))
		_, err := f.publishOps(&txn.Publication{Prefix: []byte("r/n/m/")}, parseOps("r/n/m/old=1"))
		testutil.RequireNoError(t, err)
		f.publishPuts("r/a=1")
		_, err = f.publishOps(&txn.Publication{Prune: true}, parseOps("r/a=2"))
		testutil.RequireNoError(t, err)
		f.commitOps(system.Freezes.Put(frozenPrefix, system.Freeze{}))
		intent := &txn.Intent{Target: txn.PreviousVersion, Confirmed: txn.Confirmation{All: true}}
		resolution, _ := f.publishOps(&txn.Publication{Intent: intent}, nil)
		if resolution == nil {
			t.Fatalf("freeze of %q: the rollback has no plan", frozenPrefix)
		}
		if frozenPrefix == string(testPrefix) {
			f.applyOps(resolution.Ops) // As with --freeze or --override.
		}
		if formatState(f.state) != expected {
			t.Errorf("freeze of %q: keys = %q, expected %q", frozenPrefix, formatState(f.state), expected)
		}
	}
}

func TestPublicationThatDeletesEveryEntryLeavesAnExpiredValueToExpiry(t *testing.T) {
	f := &fixture{t: t, index: 1}
	f.publishPuts("r/a=1 r/b=1")
	f.commitOps(parseOps("r/expired~1")...)
	f.now = f.now.Add(1)
	f.publishPuts("r/c=1")
	if expected := "r/c=1 r/expired~1"; formatState(f.state) != expected {
		t.Errorf("keys = %q, expected %q", formatState(f.state), expected)
	}
}

func TestNestedRuleSetWhoseReplacedKeysHaveExpiredWasNotEmptied(t *testing.T) {
	f := &fixture{t: t, index: 1}
	for prefix, puts := range map[string]string{"r/n/": "r/n/a=old", "r/n/m/": "r/n/m/a=old"} {
		_, err := f.publishOps(&txn.Publication{Prefix: []byte(prefix)}, parseOps(puts))
		testutil.RequireNoError(t, err)
	}
	f.publishPuts("r/a=1")
	_, err := f.publishOps(&txn.Publication{Prune: true}, parseOps("r/a=2 r/n/a~new"))
	testutil.RequireNoError(t, err)
	f.advanceTime(1)
	resolution, err := f.rollBack(txn.PreviousVersion, false)
	testutil.RequireNoError(t, err)
	const expected = "r/a=1 r/n/m/a=old"
	if notices := resolution.Outcome.Notices; formatState(f.state) != expected || len(notices) != 1 {
		t.Errorf("keys = %q, notices = %q, expected %q and a notice of r/n/", formatState(f.state), notices, expected)
	}
}
