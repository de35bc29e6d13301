package kv

import "runtime"

// copyStepOpCount is the number of operations, about 400 KiB, that are copied between two yields.
const copyStepOpCount = 4096

// ConcatOps is slices.Concat for lists that may hold millions of operations. With one list, it clones.
//
// The runtime cannot preempt a goroutine inside one copy of a slice that holds pointers. A garbage
// collection that starts or ends meanwhile stops every other goroutine and waits for that copy. One copy of
// 2,000,000 operations takes about 0.5 s, which exceeds the election timeout, so it would depose the leader.
// ConcatOps therefore copies in steps, and yields between them.
func ConcatOps(lists ...[]Op) []Op {
	opCount := 0
	for _, ops := range lists {
		opCount += len(ops)
	}
	joined := GrowOps(nil, opCount+opCount/copyStepOpCount) // A long list then takes a few more without a copy.
	for _, ops := range lists {
		joined = appendInSteps(joined, ops)
	}
	return joined
}

// ExtendOps is append for lists that may hold millions of operations. It uses the spare capacity of ops.
func ExtendOps(ops, added []Op) []Op {
	if len(added) > cap(ops)-len(ops) {
		return ConcatOps(ops, added)
	}
	return appendInSteps(ops, added)
}

// PrependOps returns added followed by ops. It moves ops within its own array if that has the spare capacity.
func PrependOps(added, ops []Op) []Op {
	if len(added) == 0 {
		return ops
	} else if len(added) > cap(ops)-len(ops) {
		return ConcatOps(added, ops)
	}
	joined := ops[:len(added)+len(ops)]
	for end := len(ops); end > 0; end -= copyStepOpCount {
		start := max(end-copyStepOpCount, 0)
		copy(joined[len(added)+start:], ops[start:end])
		runtime.Gosched()
	}
	copy(joined, added)
	return joined
}

// GrowOps is slices.Grow for a list that may hold millions of operations: it returns ops with capacity for
// opCount more. Call it before append, whose reallocation is one copy of the kind that ConcatOps avoids.
func GrowOps(ops []Op, opCount int) []Op { return GrowList(ops, opCount) }

// GrowList is GrowOps for any list with an element for each key of a transaction.
func GrowList[T any](list []T, count int) []T {
	if count <= cap(list)-len(list) {
		return list
	}
	return appendInSteps(make([]T, 0, max(len(list)+count, len(list)+len(list)/2)), list)
}

// appendInSteps appends source to target, which must have the capacity for it.
func appendInSteps[T any](target, source []T) []T {
	for ; len(source) > copyStepOpCount; source = source[copyStepOpCount:] {
		target = append(target, source[:copyStepOpCount]...)
		runtime.Gosched()
	}
	return append(target, source...)
}
