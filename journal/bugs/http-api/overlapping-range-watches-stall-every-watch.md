# 10,000 overlapping range watches silenced every watch of a node

**Found by** an independent tester (a model).

**How it showed.** One token opened 15,000 etcd watches whose bounds shared the prefix `k/`, while 3,000 other keys under `k/` were written each second. Another token's watch got nothing for 30 s.

**Cause.** The hub grouped ranges by the common prefix of their bounds, and compared each key with every range of its group, under the mutex that all watchers need.

**Fix.** The ranges are in one interval tree, which replaces the groups for keys and for range deletes. The same watch then got all 600 commits, with pauses of at most 0.1 s.

**Tests.** `TestMatchingExaminesFewUnrelatedSubscriptions` and `TestRangeDeleteMatchesEveryOverlappingSubscription`.
