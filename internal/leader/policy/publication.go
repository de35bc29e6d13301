package policy

import (
	"bytes"
	"errors"
	"slices"

	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
)

// ErrPublicationConflict reports that a condition of a txn.Publication is false.
var ErrPublicationConflict = errors.New("the rule set has changed")

// ruleSet is the keys that a publication may change.
type ruleSet struct {
	*txn.Publication
	scope versions.Scope
	keys  kv.Range
	state kv.Reader
}

func (r *ruleSet) containsItem(item *kv.Item) bool {
	return r.Prune || r.scope.FindOwner(string(item.Key), item.ModIndex, item.ExpiresAt) == versions.OwnerRuleSet
}

// ResolvePublication returns the operations that carry out publication in state.
// ops is those of its request, and writes their net effect. The result holds no
// reference into state.
func ResolvePublication(
	state kv.Reader, publication *txn.Publication, ops []kv.Op, writes *writeset.Set,
) ([]kv.Op, error) {
	scope, err := versions.LoadScope(state, publication.Prefix)
	if err != nil {
		return nil, err
	}
	set := ruleSet{Publication: publication, scope: scope, keys: kv.PrefixRange(publication.Prefix), state: state}
	owners := scope.NewOwners()
	if !set.meetsConditions(owners) {
		return nil, ErrPublicationConflict
	}
	systemOps := owners.BuildOps(state, publication.Prefix, publication.SelectOtherWriterOps(ops))
	if !publication.IsComplete {
		return slices.Concat(ops, systemOps), nil
	}
	var requestedOps []kv.Op
	for i := range ops {
		if ops[i].Space == kv.System {
			requestedOps = append(requestedOps, ops[i])
		}
	}
	return set.buildDifference(writes, append(requestedOps, systemOps...)), nil
}

// meetsConditions ignores the deletion of an expiring key, so expiry is no conflict.
// If they hold, it has added every stored item to owners, in the same scan.
func (r *ruleSet) meetsConditions(owners *versions.Owners) bool {
	if r.NotPublishedSince != 0 && r.scope.MarkIndex > r.NotPublishedSince {
		return false
	}
	var permanentKeyCount uint64
	for item := range r.state.Scan(kv.User, r.keys) {
		owners.AddItem(&item)
		if r.UnchangedSince == 0 || !r.containsItem(&item) {
			continue
		}
		if item.ModIndex > r.UnchangedSince {
			return false
		}
		if item.ExpiresAt == 0 {
			permanentKeyCount++
		}
	}
	return r.UnchangedSince == 0 || permanentKeyCount == r.PermanentKeyCount
}

// buildDifference returns the deletes and puts that make the rule set equal to the
// puts of writes, followed by systemOps. A put with an expiry always renews its key.
func (r *ruleSet) buildDifference(writes *writeset.Set, systemOps []kv.Op) []kv.Op {
	var deletedKeys [][]byte
	var puts []*kv.Op
	storedCount := 0
	for pair := range joinKeys(r.state, writes, r.keys) {
		if pair.stored != nil {
			storedCount++
		}
		if pair.put == nil && r.containsItem(pair.stored) {
			deletedKeys = append(deletedKeys, bytes.Clone(pair.stored.Key))
		} else if pair.put != nil && !pair.isUnchanged() {
			if _, isNested := r.scope.FindNestedPrefix(string(pair.put.Key)); r.Prune || !isNested {
				puts = append(puts, pair.put)
			}
		}
	}
	var ops []kv.Op
	if DeletesWholePrefix(&r.scope, storedCount, len(deletedKeys)) {
		ops, deletedKeys = []kv.Op{kv.DeletePrefix(kv.User, r.Prefix)}, nil
	}
	ops = slices.Grow(ops, len(deletedKeys)+len(puts)+len(systemOps))
	for _, key := range deletedKeys {
		ops = append(ops, kv.Op{Kind: kv.Delete, Key: key})
	}
	for _, put := range puts {
		ops = append(ops, *put)
	}
	return append(ops, systemOps...)
}

// DeletesWholePrefix reports whether one prefix delete replaces the single deletes of a complete publication.
// It does not if there is a nested rule set: even an empty one's guard or freeze would apply to it.
func DeletesWholePrefix(scope *versions.Scope, storedCount, deletedCount int) bool {
	return storedCount > 1 && deletedCount == storedCount && len(scope.NestedPrefixes) == 0
}
