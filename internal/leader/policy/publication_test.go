package policy

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/kv/kvtest"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

// newOwnersFixture has a key of each owner. Its publication is at index 2, and the others' keys at 3.
func newOwnersFixture(t *testing.T) *fixture {
	t.Helper()
	f := &fixture{t: t, index: 1}
	f.publishPuts("r/a=1 r/b=1 r/own~1")
	f.commitOps(parseOps("r/block~1 @r/n/ r/n/a=1")...)
	return f
}

func TestPublicationChangesOnlyItsOwnKeys(t *testing.T) {
	for _, test := range []struct {
		puts     string
		isPruned bool
		expected string
	}{
		{"", false, "r/block~1 r/n/a=1"},
		{"r/a=2 r/block=2 r/n/a=2 r/n/b=2", false, "r/a=2 r/block=2 r/n/a=1"},
		{"", true, ""},
		{"r/n/b=2", true, "r/n/b=2"},
	} {
		f := newOwnersFixture(t)
		_, err := f.publishOps(&txn.Publication{Prune: test.isPruned}, parseOps(test.puts))
		if testutil.RequireNoError(t, err); formatState(f.state) != test.expected {
			t.Errorf("keys after %+v = %q", test, formatState(f.state))
		}
	}
}

func TestPublicationConditions(t *testing.T) {
	unchanged, pruning := txn.Publication{UnchangedSince: 3}, txn.Publication{UnchangedSince: 3, Prune: true}
	for _, test := range []struct {
		publication txn.Publication
		edit        string
		isConflict  bool
	}{
		{unchanged, "r/next~1 r/n/a=2 -r/block", false},
		{unchanged, "-r/own", true},
		{unchanged, "r/own~2", false},
		{unchanged, "@r/new/", true},
		{unchanged, "@r", true},
		{unchanged, "@s/", false},
		{unchanged, "r/a=1", true},
		{unchanged, "-r/a", true},
		{unchanged, "-r/a r/c=1", true},
		{pruning, "other=1", false},
		{pruning, "r/next~1", true},
		{pruning, "-r/n/a", true},
		{pruning, "-r/n/own", true},
		{txn.Publication{NotPublishedSince: 2}, "r/a=2 @r/n/", false},
		{txn.Publication{NotPublishedSince: 3}, "@r/ r/a=2", true},
		{txn.Publication{NotPublishedSince: 3}, "-r/*", true},
	} {
		f := newOwnersFixture(t)
		if test.edit == "-r/n/own" {
			_, err := f.publishOps(&txn.Publication{Prefix: []byte("r/n/")}, parseOps("r/n/own~1"))
			testutil.RequireNoError(t, err)
			test.publication.UnchangedSince = f.index
		}
		f.commitOps(parseOps(test.edit)...)
		if _, err := f.publishOps(&test.publication, nil); errors.Is(err, ErrPublicationConflict) != test.isConflict {
			t.Errorf("error of %+v = %v", test, err)
		}
	}
}

func TestPrefixDeletionIsAChangeEvenIfItRestoresTheReviewedKeys(t *testing.T) {
	f := &fixture{t: t, index: 1}
	index := f.publishPuts("")
	f.commitOps(parseOps("r/a=1")...)
	f.commitOps(parseOps("-r/*")...)
	if _, err := f.publishOps(&txn.Publication{UnchangedSince: index}, nil); !errors.Is(err, ErrPublicationConflict) {
		t.Errorf("error = %v, expected a conflict", err)
	}
}

func TestRollbackIsExemptOnlyFromAGuardThatSawTheChange(t *testing.T) {
	f := &fixture{t: t, index: 1}
	goodIndex := f.publishPuts("r/a=1 r/b=1")
	f.commitOps(system.Guards.Put("r/", system.Guard{MaxDeletePercent: new(0)}))
	f.publishPuts("r/a=1 r/b=1 r/c=1")
	claimed, guardedLater := *f, *f
	if _, err := f.rollBack(fmt.Sprint(goodIndex), false); err != nil {
		t.Errorf("error = %v, expected that the guard accepts the rollback of what it accepted", err)
	}
	_, claimedErr := claimed.publishOps(&txn.Publication{RestoredIndex: goodIndex}, parseOps("r/a=1"))
	guardedLater.commitOps(system.Guards.Put("r/", system.Guard{MaxDeletePercent: new(1)}))
	_, laterErr := guardedLater.rollBack(fmt.Sprint(goodIndex), false)
	if errcode.Of(claimedErr) != errcode.GuardFailed || errcode.Of(laterErr) != errcode.GuardFailed {
		t.Errorf("errors = %v and %v, expected guard_failed twice", claimedErr, laterErr)
	}
}

func TestGuardsAndFreezesJudgeHiddenValues(t *testing.T) {
	f := &fixture{t: t, index: 1}
	goodIndex := f.publishPuts("r/a~long r/b~1 r/c~1 r/d~1")
	f.publishPuts("r/a~1 r/b~1 r/c~1 r/d~1")
	f.commitOps(parseOps("r/a~2 r/b~2 r/c~toolong")...)
	for _, test := range []struct {
		record   kv.Op
		puts     string
		expected string
	}{
		{system.Guards.Put("r/", system.Guard{MaxDeletePercent: new(25)}), "r/a~1 r/b~1 r/d~1", ""},
		{system.Guards.Put("r/", system.Guard{MaxDeletePercent: new(25)}), "r/a~1 r/d~1", "2 keys where 4 exist"},
		{system.Freezes.Put("r/c", system.Freeze{}), "r/a~1 r/b~1 r/d~1", "frozen"},
		{system.Guards.Put("r/", system.Guard{MaxValueSize: 1}), "rollback", "has 4 bytes"},
		{system.Guards.Put("r/", system.Guard{MaxValueSize: 1}), "reveal", ""},
	} {
		f := *f
		if test.puts == "reveal" {
			f.publishPuts("r/c=1 r/d~1")
			test.puts = "r/d~1"
		}
		f.commitOps(test.record)
		var err error
		if test.puts == "rollback" {
			_, err = f.rollBack(fmt.Sprint(goodIndex), false)
		} else {
			_, err = f.publishOps(&txn.Publication{}, parseOps(test.puts))
		}
		if (err == nil) != (test.expected == "") || err != nil && !strings.Contains(err.Error(), test.expected) {
			t.Errorf("error of %q under %s = %v, expected %q", test.puts, test.record.Value, err, test.expected)
		}
	}
}

func TestOnlyAPermanentEntryHidesALargeValue(t *testing.T) {
	f := &fixture{t: t, index: 1}
	f.publishPuts("")
	f.commitOps(kv.Op{Key: []byte("r/a"), Value: make([]byte, versions.MaxRevealedSize+1), ExpiresAt: 1})
	if _, err := f.publishOps(&txn.Publication{}, parseOps("r/a~1")); errcode.Of(err) != errcode.TooLarge {
		t.Errorf("error = %v, expected too_large", err)
	}
	f.publishPuts("r/a=1")
	f.publishPuts("")
	if item, _ := f.state.GetItem(kv.User, []byte("r/a")); len(item.Value) != versions.MaxRevealedSize+1 {
		t.Errorf("value has %d bytes, expected the temporary value again", len(item.Value))
	}
}

func TestSharesSeparateTheRuleSetFromTemporaryBlocks(t *testing.T) {
	f := &fixture{t: t, index: 1}
	f.publishPuts("r/a=1 r/b=1 r/c~1 r/d~1")
	limit := new(25)
	f.commitOps(append(parseOps("r/t1~1 r/t2~1 r/t3~1 r/t4~1"),
		system.Guards.Put("r/", system.Guard{MaxAddPercent: limit, MaxDeletePercent: limit, MaxChangePercent: limit}),
		system.Freezes.Put("r/frozen/", system.Freeze{Reason: "incident"}))...)
	for ops, expected := range map[string]string{
		"-r/a r/b=2 r/e=1":  "",
		"-r/t1 -r/t2":       "",
		"r/a=1 r/b=1 -r/x*": "",
		"-r/a -r/c":         "deletes 2 keys where 4 exist",
		"-r/a -r/t1 -r/t2":  "deletes 3 keys where 8 exist",
		"r/e=1 r/f=1":       "adds 2 keys where 4 exist",
		"r/e~1 r/f~1 r/g~1": "adds 3 keys where 8 exist",
		"r/a=2 r/c~2":       "changes the values of 2 keys where 4 exist",
		"r/frozen/a~1":      `frozen (reason: "incident")`,
	} {
		requireRefusal(t, f.state, ops, expected)
	}
}

func TestReplacementEqualsAPrefixDeleteButKeepsEqualKeys(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		buildPuts := func(keyInterval int) string {
			var puts strings.Builder
			for i := range 3 * minRangeDeleteCount {
				if random.IntN(keyInterval) == 0 {
					fmt.Fprintf(&puts, "r/%04d%c%d ", i, "==~"[random.IntN(3)], random.IntN(2))
				}
			}
			return puts.String()
		}
		state := kvtest.Model{}.ApplyOps(2, parseOps("q=1 s=1 "+buildPuts(1)))
		ops := parseOps("-r/* q=1 " + buildPuts([]int{2, minRangeDeleteCount}[seed%2]))
		ops[0].IsReplacement = true
		expected := state.ApplyOps(3, ops)
		actual := state.ApplyOps(3, ResolveReplacements(state, ops, writeset.New(ops)))
		if formatState(actual) != formatState(expected) {
			t.Fatalf("seed %d: keys = %q, expected %q", seed, formatState(actual), formatState(expected))
		}
		for item := range actual.Scan(kv.User, kv.PrefixRange(testPrefix)) {
			before, _ := state.GetItem(kv.User, item.Key)
			isEqual := item.ExpiresAt == before.ExpiresAt && string(item.Value) == string(before.Value)
			if isEqual != (item.ModIndex == before.ModIndex) {
				t.Fatalf("seed %d: item %+v became %+v", seed, before, item)
			}
		}
	}
}
