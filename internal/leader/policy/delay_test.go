package policy

import (
	"errors"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

const feedDeadline = int64(24 * time.Hour)

func parseFeedOps(text string, deadline int64) []kv.Op {
	ops := parseOps(text)
	for i := range ops {
		ops[i].ExpiresAt *= deadline
	}
	return ops
}

// applyFeed returns the index of the commit, or 0 if there is none.
func (f *fixture) applyFeed(puts string, deadline int64) uint64 {
	f.t.Helper()
	ops, intent := parseFeedOps("-r/* "+puts+" @r/", deadline), &txn.Intent{Confirmed: txn.Confirmation{All: true}}
	resolution, err := ResolvePublication(f.state,
		&txn.Publication{Prefix: testPrefix, IsComplete: true, Intent: intent}, ops, writeset.New(ops), 0, true)
	testutil.RequireNoError(f.t, err)
	if len(resolution.Ops) == 0 {
		return 0
	}
	return f.commitOps(resolution.Ops...)
}

// addClockStep takes no index, like the record of a leader.
func (f *fixture) addClockStep(size time.Duration) {
	f.t.Helper()
	steps, err := system.LoadClockSteps(f.state)
	testutil.RequireNoError(f.t, err)
	steps = append(steps, system.ClockStep{Index: f.index, Size: size})
	f.state = f.state.ApplyOps(f.index, []kv.Op{system.ClockStepRecords.Put("", steps)})
}

func (f *fixture) commitRollback(index uint64) uint64 {
	f.t.Helper()
	resolution, err := f.resolveRollback(index, nil, 0)
	testutil.RequireNoError(f.t, err)
	return f.commitOps(resolution.Ops...)
}

func TestRollbackAfterAClockStepKeepsTheOwnersOfEqualDeadlines(t *testing.T) {
	f := &fixture{t: t, index: 1}
	f.applyFeed("r/a~1 r/b~1", feedDeadline)
	index := f.commitOps(parseFeedOps("r/block~1", feedDeadline)...)
	f.addClockStep(time.Second + 123)
	f.commitOps(parseOps("-r/*")...)
	f.commitRollback(index)
	if f.applyFeed("r/a~1", feedDeadline); formatState(f.state) != "r/a~1 r/block~1" {
		t.Errorf("keys = %q, expected r/a and r/block", formatState(f.state))
	}
}

func TestRestoredKeyEqualsItsFileAfterClockSteps(t *testing.T) {
	const step = time.Hour + 123
	f := &fixture{t: t, index: 1}
	f.applyFeed("r/a~1", feedDeadline)
	f.addClockStep(step)
	index := f.applyFeed("r/a~1 r/b~1", feedDeadline)
	for round := range int64(3) {
		f.applyFeed("r/a~bad", feedDeadline)
		f.addClockStep(step)
		index = f.commitRollback(index)
		if item, _ := f.state.GetItem(kv.User, []byte("r/a")); item.ExpiresAt < feedDeadline+(round+2)*int64(step) {
			t.Errorf("round %d: deadline of r/a = %d, expected every step in it", round, item.ExpiresAt)
		}
		if f.applyFeed("r/a~1 r/b~1", feedDeadline) != 0 {
			t.Fatalf("round %d: the apply of the restored file committed", round)
		}
	}
	f.commitOps(parseOps("r/a=edited")...)
	for _, deadline := range []int64{feedDeadline, feedDeadline - int64(time.Second)} {
		f.applyFeed("r/a~1 r/b~1", deadline)
		kept, err := versions.List(f.state, testPrefix)
		if err != nil || kept[0].IsRepeat != (deadline == feedDeadline) {
			t.Errorf("deadline %d: IsRepeat = %t, error = %v", deadline, kept[0].IsRepeat, err)
		}
	}
}

func TestGuardMeasuresAShorterLifetimeAcrossAClockStep(t *testing.T) {
	const step, ttlDeadline = 48 * time.Hour, feedDeadline + 1
	f := &fixture{t: t, index: 1}
	index := f.applyFeed("r/restored~1", feedDeadline)
	f.applyFeed("r/restored~bad", feedDeadline)
	f.addClockStep(step)
	f.commitRollback(index)
	f.commitOps(append(parseFeedOps("r/ttl~1", ttlDeadline), parseFeedOps("r/named~1", feedDeadline)...)...)
	f.addClockStep(step)
	f.commitOps(system.Guards.Put("r/", system.Guard{MaxDeletePercent: new(0)}))
	rules, err := Load(f.state)
	testutil.RequireNoError(t, err)
	for _, test := range []struct {
		put                string
		unixTime, deadline int64
		isRefused          bool
	}{
		{"r/restored~2", 0, feedDeadline, false},
		{"r/named~2", 0, feedDeadline + int64(time.Minute), false},
		{"r/ttl~2", 0, feedDeadline, false},
		{"r/ttl~2", int64(step), int64(step) + ttlDeadline, false},
		{"r/ttl~2", int64(step), int64(step+time.Second) + 1, true},
	} {
		err := rules[0].Check(f.state, writeset.New(parseFeedOps(test.put, test.deadline)), test.unixTime, nil)
		if (err != nil) != test.isRefused {
			t.Errorf("error of %+v = %v", test, err)
		}
	}
}

// restoreMixedDelays rolls back to r/old, which was put before a clock step of an hour, and r/new, put after it.
func restoreMixedDelays(t *testing.T) *fixture {
	t.Helper()
	f := &fixture{t: t, index: 1}
	f.applyFeed("r/p=1 r/old~1", feedDeadline)
	f.addClockStep(time.Hour)
	index := f.applyFeed("r/p=1 r/old~1 r/new~1", feedDeadline)
	f.applyFeed("r/p=1", feedDeadline)
	f.commitRollback(index)
	return f
}

// isRepeatAt applies puts at unixTime, and returns the IsRepeat of that version.
func (f *fixture) isRepeatAt(puts string, unixTime int64) bool {
	f.t.Helper()
	ops, intent := parseFeedOps("-r/* "+puts+" @r/", feedDeadline), &txn.Intent{Confirmed: txn.Confirmation{All: true}}
	resolution, err := ResolvePublication(f.state,
		&txn.Publication{Prefix: testPrefix, IsComplete: true, Intent: intent}, ops, writeset.New(ops), unixTime, true)
	testutil.RequireNoError(f.t, err)
	ops, err = versions.AppendOps(resolution.Ops, f.state, testPrefix, writeset.New(resolution.Ops),
		versions.Version{Time: time.Unix(0, unixTime)}, nil)
	testutil.RequireNoError(f.t, err)
	kept, err := versions.List(f.state.ApplyOps(f.index+1, ops), testPrefix)
	testutil.RequireNoError(f.t, err)
	return kept[0].IsRepeat
}

func TestRestoredKeyDoesNotTakeTheDelayOfAnOlderOne(t *testing.T) {
	const unixTime = feedDeadline - int64(30*time.Minute)
	f := restoreMixedDelays(t)
	if f.isRepeatAt("r/p=1 r/old~1", unixTime) {
		t.Error("IsRepeat = true for an apply that deletes r/new before its deadline")
	}
	f.commitOps(system.Guards.Put("r/", system.Guard{MaxDeletePercent: new(0)}))
	rules, err := Load(f.state)
	testutil.RequireNoError(t, err)
	writes := writeset.New(parseFeedOps("r/new~1", unixTime+int64(time.Second)))
	if rules[0].Check(f.state, writes, unixTime, nil) == nil {
		t.Error("the guard accepted a cut of the lifetime of r/new from 30m to 1s")
	}
}

func TestApplyThatDropsARestoredKeyPastItsNamedDeadlineIsARepeat(t *testing.T) {
	f := restoreMixedDelays(t)
	f.state = f.state.ApplyOps(f.index, parseOps("-r/new")) // Expiry makes no version.
	testutil.ExpectFailure(t, "After a long outage, `--to previous` can stay on a restored feed", func() error {
		if !f.isRepeatAt("r/p=1", feedDeadline+int64(time.Minute)) {
			return errors.New("IsRepeat = false for an apply that omits only entries past their expires_at")
		}
		return nil
	})
}
