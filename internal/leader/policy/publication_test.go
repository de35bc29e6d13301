package policy

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/kv/kvtest"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

var testPrefix = []byte("r/")

// fixture is a state whose transactions keep the versions of testPrefix.
type fixture struct {
	t     *testing.T
	state kvtest.Model
	index uint64
}

func (f *fixture) commitOps(ops ...kv.Op) uint64 {
	f.t.Helper()
	ops, err := versions.AppendOps(slices.Clip(ops), f.state, testPrefix, writeset.New(ops), versions.Version{}, nil)
	testutil.RequireNoError(f.t, err)
	f.index++
	f.state = f.state.ApplyOps(f.index, ops)
	return f.index
}

// resolvePuts returns the operations of a complete publication of puts.
func (f *fixture) resolvePuts(publication *txn.Publication, puts string) (*Resolution, error) {
	publication.Prefix, publication.IsComplete = testPrefix, true
	ops := parseOps("-r/* " + puts + " @r/")
	return ResolvePublication(f.state, publication, ops, writeset.New(ops), 0, true)
}

func (f *fixture) publishPuts(puts string) uint64 {
	f.t.Helper()
	resolution, err := f.resolvePuts(&txn.Publication{}, puts)
	testutil.RequireNoError(f.t, err)
	return f.commitOps(resolution.Ops...)
}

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
		resolution, err := f.resolvePuts(&txn.Publication{Prune: test.isPruned}, test.puts)
		testutil.RequireNoError(t, err)
		if f.commitOps(resolution.Ops...); formatState(f.state) != test.expected {
			t.Errorf("keys after %+v = %q", test, formatState(f.state))
		}
	}
}

func TestPublicationConditions(t *testing.T) {
	unchanged := txn.Publication{UnchangedSince: 3, PermanentKeyCount: 2}
	for _, test := range []struct {
		publication txn.Publication
		edit        string
		isConflict  bool
	}{
		{unchanged, "r/next~1 r/n/a=2 -r/block", false},
		{unchanged, "-r/own", true},
		{unchanged, "r/own~1", true},
		{unchanged, "r/a=1", true},
		{unchanged, "-r/a", true},
		{unchanged, "-r/a r/c=1", true},
		{txn.Publication{UnchangedSince: 3, PermanentKeyCount: 3, Prune: true}, "r/next~1", true},
		{txn.Publication{NotPublishedSince: 2}, "r/a=2 @r/n/", false},
		{txn.Publication{NotPublishedSince: 3}, "@r/", true},
	} {
		f := newOwnersFixture(t)
		f.commitOps(parseOps(test.edit)...)
		if _, err := f.resolvePuts(&test.publication, ""); errors.Is(err, ErrPublicationConflict) != test.isConflict {
			t.Errorf("error of %+v = %v", test, err)
		}
	}
}

func TestPrefixDeletionIsAChangeEvenIfItRestoresTheReviewedKeys(t *testing.T) {
	f := &fixture{t: t, index: 1}
	index := f.publishPuts("")
	f.commitOps(parseOps("r/a=1")...)
	f.commitOps(parseOps("-r/*")...)
	if _, err := f.resolvePuts(&txn.Publication{UnchangedSince: index}, ""); !errors.Is(err, ErrPublicationConflict) {
		t.Errorf("error = %v, expected a conflict", err)
	}
}

func TestRollbackIsExemptOnlyIfItRestoresItsTarget(t *testing.T) {
	f := &fixture{t: t, index: 1}
	goodIndex := f.publishPuts("r/a=1 r/b=1")
	f.commitOps(system.Guards.Put("r/", system.Guard{MaxDeletePercent: new(0)}))
	grownIndex := f.publishPuts("r/a=1 r/b=1 r/c=1")
	f.publishPuts("r/a=1 r/b=1 r/c=1 r/d=1")
	for _, test := range []struct {
		restoredIndex      uint64
		puts               string
		hasNewerGuard      bool
		expectedToBeExempt bool
	}{
		{goodIndex, "r/a=1 r/b=1", false, true},
		{grownIndex, "r/a=1 r/b=1 r/c=1", false, true},
		{goodIndex, "r/a=1", false, false},
		{goodIndex, "r/a=1 r/b=2", false, false},
		{goodIndex, "r/a=1 r/b~1", false, false},
		{goodIndex, "r/a=1 r/b=1 r/e=1", false, false},
		{goodIndex, "r/a=1 r/b=1", true, false},
	} {
		f := *f
		if test.hasNewerGuard {
			f.commitOps(system.Guards.Put("r/", system.Guard{MaxDeletePercent: new(1)}))
		}
		rollback := &txn.Publication{RestoredIndex: test.restoredIndex}
		resolution, err := f.resolvePuts(rollback, test.puts)
		testutil.RequireNoError(t, err)
		rules, err := Load(f.state)
		testutil.RequireNoError(t, err)
		writes := writeset.New(resolution.Ops)
		rules, err = rules.Match(writes).ExemptRollback(f.state, resolution, writes, false)
		testutil.RequireNoError(t, err)
		if err := rules[0].Check(f.state, writes, 0, nil); (err == nil) != test.expectedToBeExempt {
			t.Errorf("error of %+v = %v", test, err)
		}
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
			isEqual := item.ExpiresAt+before.ExpiresAt == 0 && string(item.Value) == string(before.Value)
			if isEqual != (item.ModIndex == before.ModIndex) {
				t.Fatalf("seed %d: item %+v became %+v", seed, before, item)
			}
		}
	}
}
