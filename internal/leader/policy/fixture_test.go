package policy

import (
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/kv/kvtest"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

var testPrefix = []byte("r/")

// fixture is a state to which writes are applied in the sequencer's order of steps.
type fixture struct {
	t     *testing.T
	state kvtest.Model
	index uint64
	now   kv.Instant
}

func (f *fixture) loadRules() Rules {
	f.t.Helper()
	rules, err := Load(f.state)
	testutil.RequireNoError(f.t, err)
	return rules
}

func (f *fixture) applyOps(ops []kv.Op) {
	f.index++
	f.state = f.state.ApplyOps(f.index, ops)
}

func matchDeletions(writes *writeset.Set) func(kv.Range) bool {
	return func(keys kv.Range) bool { return writes.DeletesRange(kv.User, keys) }
}

func (f *fixture) checkAndApply(rules Rules, ops []kv.Op, writes *writeset.Set) error {
	if !writes.Modifies(f.state) {
		return nil
	}
	for _, rule := range rules {
		if err := rule.Check(f.state, writes, f.now, system.Grant{{}}); err != nil {
			return err
		}
	}
	transaction := &versions.Transaction{State: f.state, Writes: writes, Time: f.now}
	versionOps, err := rules.BuildVersionOps(transaction, versions.Version{}, matchDeletions(writes), nil)
	if err == nil {
		f.applyOps(kv.ConcatOps(ops, versionOps))
	}
	return err
}

// writeOps commits an ordinary write.
func (f *fixture) writeOps(ops ...kv.Op) error {
	writes := writeset.New(ops)
	rules := f.loadRules().Match(writes)
	hidingOps, err := rules.BuildHidingOps(f.state, writes, f.now, matchDeletions(writes))
	if ops = kv.ConcatOps(ops, hidingOps); err != nil {
		return err
	}
	return f.checkAndApply(rules, ops, writeset.New(ops))
}

func (f *fixture) commitOps(ops ...kv.Op) uint64 {
	f.t.Helper()
	testutil.RequireNoError(f.t, f.writeOps(ops...))
	return f.index
}

// publishOps commits a complete publication, by default of testPrefix.
func (f *fixture) publishOps(publication *txn.Publication, puts []kv.Op) (*Resolution, error) {
	if publication.IsComplete = true; publication.Prefix == nil {
		publication.Prefix = testPrefix
	}
	prefix := publication.Prefix
	implied := []kv.Op{kv.DeletePrefix(kv.User, prefix), versions.BuildMarkOp(prefix)}
	submitted := writeset.New(kv.ConcatOps(implied, puts))
	submission := Submission{Publication: publication, Writes: submitted, StartTime: f.now}
	resolution, err := ResolvePublication(f.state, submission, f.now, true)
	if err != nil {
		return nil, err
	}
	writes := writeset.New(resolution.Ops)
	rules := f.loadRules().Match(submitted).Match(writes).BindPublication(resolution, writes, false)
	return resolution, f.checkAndApply(rules, resolution.Ops, writes)
}

func (f *fixture) publishPuts(puts string) uint64 {
	f.t.Helper()
	_, err := f.publishOps(&txn.Publication{}, parseOps(puts))
	testutil.RequireNoError(f.t, err)
	return f.index
}

func (f *fixture) rollBack(target string, isPruned bool) (*Resolution, error) {
	intent := &txn.Intent{Target: target, Confirmed: txn.Confirmation{All: true}}
	return f.publishOps(&txn.Publication{Prune: isPruned, Intent: intent}, nil)
}

// advanceTime also commits the expiry that becomes due.
func (f *fixture) advanceTime(duration time.Duration) {
	f.now = f.now.Add(duration)
	expiry := Expiry{State: f.state, Time: f.now}
	for item := range f.state.Scan(kv.User, kv.Range{}) {
		if f.now.HasReached(item.GetDeadline()) {
			expiry.EndValue(item.Key)
		}
	}
	if ops := expiry.BuildOps(f.loadRules(), "expiry"); len(ops) > 0 {
		f.applyOps(ops)
	}
}
