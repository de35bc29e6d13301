// Package workload generates the seeded, open-loop schedule of transactions.
// The writer sends it, and the report generates it again to check the answers.
//
// GenerateSchedule is a pure function of its arguments. A transaction is due at its
// scheduled time whether or not earlier ones were answered, so a slow system cannot lower
// its own load.
package workload

import (
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/harness/bench/dataset"
)

// Load is the write traffic of one phase. A change is one put or delete.
type Load struct {
	// ChangesPerSecond is the mean rate of Poisson arrivals; 0 is no traffic.
	ChangesPerSecond int `json:"changes_per_second" yaml:"changes_per_second"`
	// SmallChanges replaces the ordinary mix with transactions of ten 64-byte puts.
	SmallChanges bool `json:"small_changes,omitempty" yaml:"small_changes"`
	// RuleSetInterval, if positive, adds a 10,000-key, 7 MB transaction to the
	// traffic at this interval, starting half an interval into the phase.
	RuleSetInterval time.Duration `json:"rule_set_interval,omitempty" yaml:"rule_set_interval"`
	// Incompressible gives random values to the ordinary or small changes, and
	// IncompressibleRuleSets to the 7 MB transactions.
	Incompressible         bool `json:"incompressible,omitempty" yaml:"incompressible"`
	IncompressibleRuleSets bool `json:"incompressible_rule_sets,omitempty" yaml:"incompressible_rule_sets"`
}

// RatedChangesPerSecond is the load that a cluster must always accept.
const RatedChangesPerSecond = 3000

// IsAboveRated reports whether the system may refuse a part of the load.
func (l Load) IsAboveRated() bool { return l.ChangesPerSecond > RatedChangesPerSecond }

// Phase is a Load between two times since the start of the run.
type Phase struct {
	Start, End time.Duration
	Load
}

// Change puts a value of ValueSize bytes, or deletes Key if ValueSize is 0.
type Change struct {
	Key       dataset.KeyID
	ValueSize int
}

// Transaction is one scheduled write.
type Transaction struct {
	// Version counts transactions from 1. It is the version of every value put.
	Version     uint64
	ScheduledAt time.Duration
	// IsIncompressible is set if the values are random, whatever the data set's are.
	IsIncompressible bool
	// Invariant: keys are distinct and the first change is a put, so every
	// transaction modifies the store and gets an index of its own.
	Changes []Change
}

const (
	smallChangeCount = 10
	smallValueSize   = 64
	ruleValueSize    = 700
)

// GenerateSchedule yields the transactions of consecutive phases in time order.
func GenerateSchedule(data dataset.Dataset, phases []Phase) iter.Seq[Transaction] {
	return func(yield func(Transaction) bool) {
		generator := generator{data: data, random: rand.New(rand.NewPCG(data.Seed, 1)), version: 1}
		for _, phase := range phases {
			if phase.ChangesPerSecond > 0 && !generator.generatePhase(phase, yield) {
				return
			}
		}
	}
}

type generator struct {
	data    dataset.Dataset
	random  *rand.Rand
	version uint64 // Of the transaction being built.
	// inserted holds the keys that were inserted and not yet deleted, oldest first.
	inserted []dataset.KeyID
}

func (g *generator) generatePhase(phase Phase, yield func(Transaction) bool) bool {
	emit := func(at time.Duration, changes []Change, isIncompressible bool) bool {
		g.version++
		return yield(Transaction{
			Version: g.version - 1, ScheduledAt: at, Changes: changes, IsIncompressible: isIncompressible,
		})
	}
	nextRuleSet := phase.Start + phase.RuleSetInterval/2
	for now := phase.Start; now < phase.End; {
		if phase.RuleSetInterval > 0 && now >= nextRuleSet {
			nextRuleSet += phase.RuleSetInterval
			ruleSet := buildRuleSet(dataset.LargeRuleSet, dataset.LargeRuleSetKeyCount)
			if !emit(now, ruleSet, phase.IncompressibleRuleSets) {
				return false
			}
		}
		changes, meanChangeCount := g.drawChanges(phase.SmallChanges)
		if !emit(now, changes, phase.Incompressible) {
			return false
		}
		meanGap := meanChangeCount * float64(time.Second) / float64(phase.ChangesPerSecond)
		now += time.Duration(g.random.ExpFloat64() * meanGap)
	}
	return true
}

// drawChanges returns one transaction's changes and the mean size of such transactions.
func (g *generator) drawChanges(small bool) (changes []Change, meanChangeCount float64) {
	if small {
		return fillDistinct(nil, smallChangeCount, func() Change {
			return Change{dataset.NewKeyID(g.data.DrawUpdatedRow(g.random), dataset.Initial), smallValueSize}
		}), smallChangeCount
	}
	switch percentile := g.random.IntN(100); {
	case percentile < 90:
		changes = []Change{g.drawPut()}
	case percentile < 99:
		changes = fillDistinct([]Change{g.drawPut()}, 2+g.random.IntN(8), g.drawPutOrDelete)
	default:
		changes = buildRuleSet(g.random.IntN(dataset.SmallRuleSetCount), dataset.SmallRuleSetKeyCount)
	}
	return changes, 0.90*1 + 0.09*5.5 + 0.01*dataset.SmallRuleSetKeyCount
}

func fillDistinct(changes []Change, count int, drawChange func() Change) []Change {
	for len(changes) < count {
		change := drawChange()
		if !slices.ContainsFunc(changes, func(other Change) bool { return other.Key == change.Key }) {
			changes = append(changes, change)
		}
	}
	return changes
}

// drawPut returns an update of a skewed key or, one time in ten, an insert.
func (g *generator) drawPut() Change {
	key := dataset.NewKeyID(g.data.DrawUpdatedRow(g.random), dataset.Initial)
	if g.random.IntN(10) == 0 {
		key = dataset.NewKeyID(g.random.Uint64N(g.data.KeyCount), dataset.Inserted)
		g.inserted = append(g.inserted, key)
	}
	return Change{key, g.data.ChooseValueSize(key, g.version)}
}

// drawPutOrDelete deletes about as many keys as drawPut inserts, which keeps
// the size of the data stable.
func (g *generator) drawPutOrDelete() Change {
	if len(g.inserted) == 0 || g.random.IntN(100) >= 39 {
		return g.drawPut()
	}
	key := dataset.NewKeyID(g.random.Uint64N(g.data.KeyCount), dataset.Initial)
	if key.IsPermanent() {
		key, g.inserted = g.inserted[0], g.inserted[1:]
	}
	return Change{Key: key}
}

func buildRuleSet(ruleSet, keyCount int) []Change {
	changes := make([]Change, keyCount)
	for member := range changes {
		changes[member] = Change{dataset.NewRuleSetKeyID(ruleSet, member), ruleValueSize}
	}
	return changes
}
