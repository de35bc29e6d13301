package watch

import (
	"bytes"
	"cmp"
	"math/rand/v2"

	"github.com/hulvane/epilog/internal/model/kv"
)

// rangeNode is the root of an interval tree of subscriptions, or nil if that is empty. The tree is a
// treap in the order of the ranges, so a search takes logarithmic time however they overlap.
type rangeNode struct {
	subscription *subscription
	// priority is at least that of each child.
	priority    uint64
	left, right *rangeNode
	// span covers the range of every subscription in the tree.
	span kv.Range
}

func compareRanges(a, b kv.Range) int {
	return cmp.Or(bytes.Compare(a.Start, b.Start), bytes.Compare(a.End, b.End))
}

// insertSubscription returns the new root. No subscription of n may have the range of added.
func (n *rangeNode) insertSubscription(added *subscription) *rangeNode {
	lower, upper := n.splitAt(added.keys)
	leaf := &rangeNode{subscription: added, priority: rand.Uint64(), span: added.keys}
	return joinTrees(joinTrees(lower, leaf), upper)
}

// deleteRange returns the root of the tree without the subscription of keys, which must be in n.
func (n *rangeNode) deleteRange(keys kv.Range) *rangeNode {
	switch order := compareRanges(keys, n.subscription.keys); {
	case order < 0:
		n.left = n.left.deleteRange(keys)
	case order > 0:
		n.right = n.right.deleteRange(keys)
	default:
		return joinTrees(n.left, n.right)
	}
	return n.updateSpan()
}

// splitAt divides n into the ranges that sort before keys, and the others.
func (n *rangeNode) splitAt(keys kv.Range) (lower, upper *rangeNode) {
	switch {
	case n == nil:
		return nil, nil
	case compareRanges(n.subscription.keys, keys) < 0:
		n.right, upper = n.right.splitAt(keys)
		return n.updateSpan(), upper
	default:
		lower, n.left = n.left.splitAt(keys)
		return lower, n.updateSpan()
	}
}

// joinTrees requires that every range of lower sorts before those of upper.
func joinTrees(lower, upper *rangeNode) *rangeNode {
	switch {
	case lower == nil || upper == nil:
		return cmp.Or(lower, upper)
	case lower.priority > upper.priority:
		lower.right = joinTrees(lower.right, upper)
		return lower.updateSpan()
	default:
		upper.left = joinTrees(lower, upper.left)
		return upper.updateSpan()
	}
}

func (n *rangeNode) updateSpan() *rangeNode {
	n.span = n.subscription.keys
	for _, child := range [...]*rangeNode{n.left, n.right} {
		if child != nil {
			n.span = n.span.Extend(child.span)
		}
	}
	return n
}

// visitMatches visits the subscriptions whose range satisfies isMatch. If a range does, so must any that covers it.
func (n *rangeNode) visitMatches(isMatch func(kv.Range) bool, visit func(*subscription)) {
	for ; n != nil && isMatch(n.span); n = n.right {
		n.left.visitMatches(isMatch, visit)
		if isMatch(n.subscription.keys) {
			visit(n.subscription)
		}
	}
}
