# The first nested `apply` deleted an added key without asking

**Found by** an independent tester (a model).

**How it showed.** After `apply --prefix block/` and `put block/eu/manual`, the first `apply --prefix block/eu/` deleted that key and exited with code 0.

**Cause.** Additions were measured from the prefix's own newest applied version, and it had none.

**Fix.** A prefix that has had no publication measures them from the last version of the enclosing rule set that included its keys (`FindInheritedIndex`).
`GET /v1/ruleset` returns that index, so `diff` and the question on a terminal agree with the leader.

**Still open.** If the prefix was marked, and every outer version from before the mark has been dropped, only the keys added since the mark count.
The mark would have to record the inherited index, which was not tried. `TestFirstNestedApplyAsksAfterTheOuterVersionsAreDropped` is expected to fail.

**Test.** `TestFirstNestedApplyAsksBeforeDeletingAnAddedKey`.
