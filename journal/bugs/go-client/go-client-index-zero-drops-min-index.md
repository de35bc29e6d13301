# The Go client's `WithIndex(0)` dropped the minimum index

**Found by** an independent tester (a model).

**How it showed.** `Get` with `WithMinIndex(index)` and `WithIndex(0)` at a replica was below the index of its put in 1 of 300 reads.

**Cause.** `WithIndex` marks a read as one of the past, which presents no `min_index`. The node takes `index=0` for no index, and answered from its current state.

**Fix.** `WithIndex(0)` is no option, as at the node.

**Test.** `TestIndexZeroKeepsTheMinimumIndex`.
