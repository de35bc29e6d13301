# A page of history skipped commits at a lagging node

**Found by** an independent tester (a model).

**How it showed.** `next_index` from a current node was sent to a site that lagged. The site answered from its own index, so five commits were missing between the pages.

**Cause.** The handler lowered `index` to the node's.

**Fix.** The node waits for `index` as for `min_index`.

**Not changed.** The tester also noted that a read with `index` below `min_index` returns the older state. The released Go client adds `min_index` to every read, so a refusal would break each of its reads of a past state. The manual now says that `index` wins.

**Test.** `TestHistoryNamesBinaryKeysAndWaitsForItsIndex`.
