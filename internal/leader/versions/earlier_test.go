package versions

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

// upgradeFixture runs the steps of a history that the third release begins.
type upgradeFixture struct {
	fixture
	now        time.Time
	isUpgraded bool
	// isCommandOld is set while only the leader is upgraded.
	isCommandOld bool
	// indexes holds the index of each step with a name.
	indexes map[string]uint64
}

// parseEntries reads KEY=VALUE, KEY=VALUE/TTL and KEY=VALUE@DEADLINE.
func (f *upgradeFixture) parseEntries(entries []string) (ops []kv.Op) {
	for _, entry := range entries {
		key, value, _ := strings.Cut(entry, "=")
		value, ttl, _ := strings.Cut(value, "/")
		value, deadlineText, hasDeadline := strings.Cut(value, "@")
		op := buildPut("r/"+key, value)
		if deadline, _ := time.ParseDuration(deadlineText); hasDeadline {
			if op.ExpiresAt = int64(deadline); !f.isUpgraded || f.isCommandOld {
				op.ExpiresAt += int64(time.Millisecond + 1234) // The third release added the commit's latency.
			}
		}
		if op.TTL, _ = time.ParseDuration(ttl); op.TTL != 0 {
			op.ExpiresAt = AdjustTTLDeadline(f.now.Add(op.TTL).UnixNano())
		}
		ops = append(ops, op)
	}
	return ops
}

func (f *upgradeFixture) applyEntries(version Version, desired []kv.Op) {
	version.MayShiftDeadlines = f.isCommandOld
	if version.Time, version.IsLabeled = f.now, f.isUpgraded; f.isUpgraded {
		version.SetTTLDigest(desired)
		version.TTLStart = f.now.UnixNano()
	}
	scope, err := LoadScope(f.state, testPrefix)
	testutil.RequireNoError(f.t, err)
	owners, ops := scope.NewOwners(), []kv.Op{BuildMarkOp(testPrefix)}
	for item := range f.state.Scan(kv.User, kv.Range{}) {
		owners.AddItem(&item)
		i := slices.IndexFunc(desired, func(op kv.Op) bool { return bytes.Equal(op.Key, item.Key) })
		if i < 0 && scope.findItemOwner(&item) == OwnerRuleSet {
			ops = append(ops, kv.Op{Kind: kv.Delete, Key: item.Key})
		} else if i >= 0 && desired[i].ExpiresAt == item.ExpiresAt && bytes.Equal(desired[i].Value, item.Value) {
			desired = slices.Delete(desired, i, i+1)
		}
	}
	f.commitVersion(version, slices.Concat(ops, desired, owners.BuildOps(f.state, testPrefix, nil))...)
}

// runStep takes a minute, after which the keys that have reached their deadline are deleted.
func (f *upgradeFixture) runStep(step string) {
	words := strings.Fields(step)
	if name, isNamed := strings.CutSuffix(words[0], ":"); isNamed {
		f.indexes[name], words = f.index+1, words[1:]
	}
	switch words[0] {
	case "apply":
		f.applyEntries(Version{}, f.parseEntries(words[1:]))
	case "rollback":
		items, err := f.readItems(f.indexes[words[1]])
		testutil.RequireNoError(f.t, err)
		steps, err := system.LoadClockSteps(f.state)
		testutil.RequireNoError(f.t, err)
		var ops []kv.Op
		for _, item := range items {
			deadline := steps.ComputeDeadline(item.ExpiresAt, item.ModIndex)
			if f.isCommandOld && deadline != 0 {
				deadline = item.ExpiresAt + int64(time.Millisecond+1234) // It sends the remaining time.
			}
			ops = append(ops, kv.Op{Key: item.Key, Value: item.Value, ExpiresAt: deadline})
		}
		f.applyEntries(Version{RestoredIndex: f.indexes[words[1]]}, ops)
	case "step-clock":
		steps := system.ClockSteps{{Index: f.index, Size: 300*time.Millisecond + 77}}
		if len(words) > 1 {
			steps[0].Size, _ = time.ParseDuration(words[1])
		}
		f.index++
		f.state = f.state.ApplyOps(f.index, []kv.Op{system.ClockStepRecords.Put("", steps)})
	case "put":
		f.commitVersion(Version{Time: f.now}, f.parseEntries(words[1:])...)
	case "upgrade", "upgrade-leader":
		f.isUpgraded, f.isCommandOld = true, words[0] == "upgrade-leader"
	}
	f.now = f.now.Add(time.Minute)
	var deletes []kv.Op
	for item := range f.state.Scan(kv.User, kv.Range{}) {
		if item.ExpiresAt != 0 && item.ExpiresAt <= f.now.UnixNano() {
			deletes = append(deletes, kv.Op{Kind: kv.Delete, Key: item.Key})
		}
	}
	f.index++
	f.state = f.state.ApplyOps(f.index, deletes)
}

func (f *upgradeFixture) findPreviousIndex() (index uint64, err error) {
	kept, err := List(f.state, testPrefix)
	testutil.RequireNoError(f.t, err)
	applied, err := LoadOwnership(f.state, testPrefix).MarkEarlierRepeats(kept, f.now.UnixNano(), nil)
	if err == nil {
		index, _, err = FindTarget(testPrefix, applied, txn.PreviousVersion)
	}
	return index, err
}

func TestPreviousSkipsEveryRenewalAroundAnUpgrade(t *testing.T) {
	const good, bad = "apply p=1 a=good/1h", "apply p=1 a=bad/1h"
	const lapsing = "apply p=bad a=1/30s"
	// The step named target is the expected one. A history without it expects NotFound.
	for name, steps := range map[string][]string{
		"renewals":              {"target: " + good, bad, bad, bad},
		"renewals and upgrade":  {"target: " + good, bad, bad, "upgrade", bad, bad},
		"all kept are renewals": slices.Repeat([]string{bad}, RetainedCount+2),
		"added key":             {"target: " + good, bad + " b=1/1h", bad + " b=1/1h"},
		"deleted key":           {"target: " + good + " b=1/1h", good, good},
		"key that returns":      {good + " b=1/1h", "target: " + good, good + " b=1/1h"},
		"other value":           {good, "target: " + bad, good},
		"other ttl":             {good, "target: " + bad, "apply p=1 a=bad/50m"},
		"other permanent value": {good, "target: " + bad, "apply p=2 a=bad/1h"},
		"added key has expired": {good, "target: " + bad, bad + " b=1/30s"},
		"temporary block":       {"target: " + good, bad, "put b=1/1h", bad},
		"block on an entry":     {"target: " + good, bad, "put a=1/1h", bad},
		"adopted block":         {good, "put b=1/1h", "target: " + bad, bad + " b=1/1h"},
		"reverted edits":        {"target: apply p=good", "apply p=bad", "put p=fix q=1", "apply p=bad"},
		"adopted edit":          {good, "target: " + bad, "put q=1", bad + " q=1"},
		"rewritten deadline":    {"target: apply p=good", "apply p=bad d=1@99h", "upgrade", "apply p=bad d=1@99h"},
		"old command": {
			"upgrade-leader", "target: apply p=good", "apply p=bad d=1@99h", "upgrade", "apply p=bad d=1@99h",
		},
		"old command's change":   {"upgrade-leader", good, "target: " + bad, "apply p=1 a=bad/50m"},
		"later deadline":         {good, "target: apply d=1@99h", "upgrade", "apply d=1@99h2m"},
		"renewed rollback":       {"target: " + good, "b: " + bad, good, "rollback b", bad},
		"renewed new rollback":   {"target: " + good, "b: " + bad, good, "upgrade", "rollback b", bad},
		"old command's rollback": {"upgrade-leader", "target: " + good, "b: " + bad, good, "rollback b", bad},
		"only the rollback is old": {
			"upgrade", "target: " + good, "b: " + bad, good, "upgrade-leader", "rollback b", "upgrade", bad,
		},
		"change after an old rollback": {
			"upgrade-leader", good, "b: " + bad, good, "target: rollback b", "upgrade", "apply p=1 a=bad/59m50s",
		},
		"lapse decides":          {"apply p=good", lapsing, "upgrade", lapsing},
		"earlier lapse decides":  {"apply p=good", lapsing, lapsing},
		"lapse without effect":   {"apply a=good/30s", "target: apply a=bad/30s", "upgrade", "apply a=bad/30s"},
		"lapse and a change":     {"apply p=good", "target: " + lapsing, "upgrade", "apply p=2 a=1/30s"},
		"lapse and another key":  {"apply p=good", "target: " + lapsing, "upgrade", "apply p=bad b=1/30s"},
		"lapse after an upgrade": {"upgrade", "apply p=good", "target: " + lapsing, "apply p=bad a=2/30s"},
	} {
		t.Run(name, func(t *testing.T) {
			f := &upgradeFixture{fixture: fixture{t: t, index: 1}, now: time.Unix(1, 0), indexes: map[string]uint64{}}
			for _, step := range steps {
				f.runStep(step)
			}
			index, err := f.findPreviousIndex()
			if index != f.indexes["target"] || err != nil && errcode.Of(err) != errcode.NotFound {
				t.Errorf("previous = %d, error = %v, expected %d", index, err, f.indexes["target"])
			}
		})
	}
}

func TestPreviousSkipsARepeatOfARollbackAfterALongClockStep(t *testing.T) {
	const good, named, renewed = "apply p=good", "apply p=bad d=1@99h", "apply p=bad d=1/1h"
	const step, rollback = "step-clock 15s", "rollback b"
	for name, steps := range map[string][]string{
		"old leader":   {"target: " + good, "b: " + named, good, "upgrade", step, rollback, named},
		"old command":  {"upgrade-leader", "target: " + good, "b: " + named, good, "upgrade", step, rollback, named},
		"old repeat":   {"upgrade", "target: " + good, "b: " + named, good, step, rollback, "upgrade-leader", named},
		"old rollback": {"upgrade-leader", "target: " + good, "b: " + renewed, good, step, rollback, renewed},
		"other deadline": {
			good, "b: " + named, good, "upgrade", step, "target: " + rollback, "apply p=bad d=1@98h59m",
		},
		"other ttl": {
			"upgrade-leader", good, "b: " + renewed, good, step, "target: " + rollback, "apply p=bad d=1/59m",
		},
	} {
		f := &upgradeFixture{fixture: fixture{t: t}, now: time.Unix(0, 0), indexes: map[string]uint64{}}
		for _, step := range steps {
			f.runStep(step)
		}
		if index, err := f.findPreviousIndex(); err != nil || index != f.indexes["target"] {
			t.Errorf("%s: index = %d, error = %v, expected %d", name, index, err, f.indexes["target"])
		}
	}
}
