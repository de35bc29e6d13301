# A prefix that was only marked forgot its older added keys

**Found by** a developer (a model), while fixing [the first nested apply](first-nested-apply-deletes-added-key.md).

**How it showed.** After `put f/n/manual`, `history mark --prefix f/n/` and 20 more versions of `f/`, the first `apply` of `f/n/` deleted that key without asking.

**Cause.** Additions count from the last outer version before the mark, which was looked up among the kept versions.

**Fix.** The mark's version records that index. Once the outer version is dropped, the keys at the mark with no later `mod_index` stand in for it.
A mark of the third release has no such record, and counts from the first outer `apply`.

**Cost.** `apply` then also asks about a key that was only edited between that index and the mark.

**Also fixed.** Each prefix that was only marked listed all its siblings to find its inherited owners, so an outer `apply` took quadratic time in their number.

**Tests.** `TestFirstNestedApplyAsksAfterTheOuterVersionsAreDropped`, `TestMarkWithoutAnInheritedIndexCountsFromTheFirstOuterApply` and `TestScopeOfAMarkedPrefixDoesNotReadItsSiblings`.
