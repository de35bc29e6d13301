package policy

import (
	"hash/maphash"

	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
)

// MatchedValues records the values of one request that have matched a schema, by the schema's
// text, so that a repeated evaluation skips them. A nil MatchedValues records nothing.
type MatchedValues map[string]map[valueID]struct{}

// valueID identifies a value by its content, because each evaluation of a rollback has its own copies. The seeds are
// random, so a client cannot construct a collision.
type valueID [2]uint64

var valueSeeds = [...]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

func computeValueID(value []byte) valueID {
	return valueID{maphash.Bytes(valueSeeds[0], value), maphash.Bytes(valueSeeds[1], value)}
}

// CheckSchema returns a GuardFailed error if writes puts a value that the schema of r refuses.
// The result is meaningless once budget is exhausted.
func (r *Rule) CheckSchema(writes *writeset.Set, budget *kv.Budget, matched MatchedValues) error {
	if r.guard == nil || r.guard.schema == nil {
		return nil
	}
	matchedIDs := matched[r.guard.Schema]
	if matched != nil && matchedIDs == nil {
		matchedIDs = map[valueID]struct{}{}
		matched[r.guard.Schema] = matchedIDs
	}
	for op := range r.scanGuardedPuts(writes) {
		id := computeValueID(op.Value)
		if _, isMatched := matchedIDs[id]; isMatched {
			continue
		}
		if err := r.guard.schema.CheckValue(op.Value, budget); err != nil {
			return errcode.New(errcode.GuardFailed, "guard on prefix %q: key %q: %v", r.Keys.Start, op.Key, err)
		}
		if matchedIDs != nil {
			matchedIDs[id] = struct{}{}
		}
	}
	return nil
}

// EstimateSchemaMemory returns the most that CheckSchema holds at once for any of rules.
func (rules Rules) EstimateSchemaMemory(maxValueSize int) (size int) {
	for _, rule := range rules {
		if rule.guard != nil && rule.guard.schema != nil {
			size = max(size, rule.guard.schema.EstimateMemory(maxValueSize))
		}
	}
	return size
}

// EstimateValidatorMemory returns the largest schema.Schema.EstimateValidatorMemory of rules. EstimateSchemaMemory
// includes it from then on.
func (rules Rules) EstimateValidatorMemory() (size int) {
	for _, rule := range rules {
		if rule.guard != nil && rule.guard.schema != nil {
			size = max(size, rule.guard.schema.EstimateValidatorMemory())
		}
	}
	return size
}
