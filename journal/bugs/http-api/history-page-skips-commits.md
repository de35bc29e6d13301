# A page of history skipped commits at a lagging node

**Found by** an independent tester (a model).

**How it showed.** `next_index` from a current node was sent to a site that lagged. The site answered from its own index, so five commits were missing between the pages.

**Cause.** The handler lowered `index` to the node's.

**Fix.** The node waits for `index` as for `min_index`.

The tester also saw that a read with `index` below `min_index` returned the older state. That is now `invalid_request`, as it was for a scan's cursor. A first guess was that the released
Go client sends both, but it omits `min_index` from a read of a past state.

**Tests.** `TestHistoryNamesBinaryKeysAndWaitsForItsIndex` and `TestReadRefusesAnIndexBelowItsMinIndex`.
