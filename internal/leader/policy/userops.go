package policy

import "github.com/hulvane/epilog/internal/model/kv"

// userOps collects the operations of a publication on user keys. A kv.Op has 112 bytes, so it is
// built only once, in its final list. Most of a million deletes never are: a prefix delete replaces them.
type userOps struct {
	// deletedKeys points into the state.
	deletedKeys kv.ListBuilder[[]byte]
	// puts points into the request, or into copiedPuts for a value that the request lacks.
	puts       kv.ListBuilder[*kv.Op]
	copiedPuts kv.ListBuilder[kv.Op]
	arena      kv.ByteArena
	// isPublished holds that attribute for each of puts, since a request never has it.
	isPublished []bool
}

// addDelete adds the deletion of key, whose bytes must stay valid until buildOps.
func (u *userOps) addDelete(key []byte) { u.deletedKeys.Append(key) }

// addPut adds the put of item to key. requested is the operation of the request with that value, or nil.
// The request outlives its operations, so such a value needs no copy. Nor does restored; see keyPlan.
func (u *userOps) addPut(key []byte, item *kv.Item, requested *kv.Op, restored *kv.Item) {
	if requested == nil {
		if restored == nil {
			restored = &kv.Item{Key: u.arena.Clone(key), Value: u.arena.Clone(item.Value)}
		}
		requested = u.copiedPuts.Append(kv.Op{Key: restored.Key, Value: restored.Value})
		requested.SetAttributes(item.GetAttributes())
	}
	u.puts.Append(requested)
	u.isPublished = append(u.isPublished, item.IsPublished)
}

// buildOps returns the deletes, the puts and then each of tails. prefixDelete, unless nil, replaces the deletes.
// The result has spare capacity for the version records of a typical publication.
func (u *userOps) buildOps(prefixDelete *kv.Op, tails ...[]kv.Op) []kv.Op {
	const opsPerSpareOp, minSpareCount = 32, 8
	if prefixDelete != nil {
		u.deletedKeys = kv.ListBuilder[[]byte]{}
	}
	opCount := u.deletedKeys.Len() + u.puts.Len()
	for _, tail := range tails {
		opCount += len(tail)
	}
	ops := make([]kv.Op, 0, opCount+opCount/opsPerSpareOp+minSpareCount)
	if prefixDelete != nil {
		ops = append(ops, *prefixDelete)
	}
	for key := range u.deletedKeys.All() {
		ops = append(ops, kv.Op{Kind: kv.Delete, Key: u.arena.Clone(*key)})
	}
	firstPutIndex := len(ops)
	for put := range u.puts.All() {
		ops = append(ops, **put)
		ops[len(ops)-1].IsPublished = u.isPublished[len(ops)-1-firstPutIndex]
	}
	for _, tail := range tails {
		ops = kv.ExtendOps(ops, tail)
	}
	*u = userOps{}
	return ops
}
