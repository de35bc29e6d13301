package sequencer

import (
	"slices"

	"github.com/tidwall/btree"

	"github.com/hulvane/epilog/internal/leader/rollout"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/kv"
)

// A watch delivers every user operation of the log, and only the leader knows the state before it. So the leader
// omits the deletion of an absent key. It does that last: the request's deletion still removes a
// remembered value of its key, through other operations. The decision then depends on the keys that the request
// deletes, so a job counts them among its reads. Otherwise a key that is put meanwhile would survive its deletion.

// maxFilteredSize bounds the requests whose deletions are omitted. Each write of such a key repeats the evaluation, and
// can repeat the staging, which a larger request has neither the memory nor the time for.
const maxFilteredSize = 1 << 20

func (s *Submission) omitsAbsentDeletes() bool { return s.size <= maxFilteredSize }

func isUserDelete(op kv.Op) bool { return op.Kind == kv.Delete && op.Space == kv.User }

// dropAbsentDeletes returns ops without the deletions of user keys that are absent when their turn comes.
// A key that one of overlays stages is not absent, and the history must name its deletion. It does not modify ops.
func dropAbsentDeletes(state kv.Reader, overlays rollout.Overlays, ops []kv.Op) []kv.Op {
	if len(ops) < 2 || !slices.ContainsFunc(ops, isUserDelete) { // A single operation has been found to modify state.
		return ops
	}
	presence := loadKeyPresence(state, overlays, ops)
	var kept []kv.Op
	isCopied := false
	for i := range ops {
		switch isEffective := presence.applyOp(&ops[i]); {
		case !isEffective && !isCopied:
			kept, isCopied = kv.ConcatOps(ops[:i]), true
		case isEffective && isCopied:
			kept = append(kv.GrowOps(kept, 1), ops[i])
		}
	}
	if !isCopied {
		return ops
	}
	return kept
}

// keyPresence follows the user keys that a list of operations deletes one by one through that list.
type keyPresence struct {
	// isPresent has each of those keys.
	isPresent map[string]bool
	// ordered has every present key, and may have absent ones. It is nil until a range is deleted, which is rare.
	ordered *btree.Set[string]
}

func loadKeyPresence(state kv.Reader, overlays rollout.Overlays, ops []kv.Op) *keyPresence {
	deleteCount := 0
	for i := range ops {
		if isUserDelete(ops[i]) {
			deleteCount++
		}
	}
	p := &keyPresence{isPresent: make(map[string]bool, deleteCount)}
	for i := range ops {
		if isUserDelete(ops[i]) {
			_, found := state.GetItem(kv.User, ops[i].Key)
			p.isPresent[string(ops[i].Key)] = found || overlays.StagesKey(state, ops[i].Key)
		}
	}
	return p
}

// applyOp reports false if op deletes an absent key.
func (p *keyPresence) applyOp(op *kv.Op) (isEffective bool) {
	if op.Space != kv.User {
		return true
	} else if op.Kind == kv.DeleteRange {
		p.deleteRange(op.Range())
		return true
	}
	wasPresent, isFollowed := p.isPresent[string(op.Key)]
	isPut := op.Kind != kv.Delete
	if isFollowed && wasPresent != isPut {
		key := string(op.Key)
		if p.isPresent[key] = isPut; isPut && p.ordered != nil {
			p.ordered.Insert(key)
		}
	}
	return isPut || wasPresent
}

func (p *keyPresence) deleteRange(keys kv.Range) {
	if p.ordered == nil {
		p.ordered = &btree.Set[string]{}
		for key := range p.isPresent {
			p.ordered.Insert(key)
		}
	}
	var covered []string
	p.ordered.Ascend(string(keys.Start), func(key string) bool {
		isCovered := keys.EndsAfter([]byte(key))
		if isCovered {
			covered = append(covered, key)
		}
		return isCovered
	})
	for _, key := range covered {
		p.isPresent[key] = false
		p.ordered.Delete(key)
	}
}

// listDeleteReads returns the deleted keys on which the decision of s depends although its branch has a put, or nil.
// A replacement may resolve to no put, and then its deleted ranges decide too.
func (s *Submission) listDeleteReads() *writeset.Set {
	var deletes []kv.Op
	for _, candidate := range [...]branch{s.then, s.otherwise} {
		if !candidate.writes.HasPut() && !s.hasReplacement {
			continue // All of its writes are reads.
		}
		for _, op := range candidate.ops {
			if isUserDelete(op) && s.omitsAbsentDeletes() || s.hasReplacement && op.Kind != kv.Put {
				deletes = append(kv.GrowOps(deletes, 1), op)
			}
		}
	}
	if len(deletes) == 0 {
		return nil
	}
	return writeset.New(deletes)
}
