# Small prefix deletes stalled every watch of a node

**Found by** an independent tester (a model).

**How it showed.** Beside 10,000 watched prefixes, 2,500 unrelated prefix deletes a second for 10 s left a watch without a line for over 100 s.

**Cause.** Each range delete examined every watched range, under the mutex that all watchers need.

**Fix.** The hub also keeps the ranges ordered by their common prefix. It examines only those whose prefix is in the deleted range, or is a prefix of its start. The same load then delayed the watch by 0.3 s.

**Tests.** `TestMatchingExaminesFewUnrelatedSubscriptions` and `TestRangeDeleteMatchesEveryOverlappingSubscription`.
