# The first nested `apply` deleted an added key without asking

**Found by** an independent tester (a model).

**How it showed.** After `apply --prefix block/` and `put block/eu/manual`, the first `apply --prefix block/eu/` deleted that key and exited with code 0.

**Cause.** Additions were measured from the prefix's own newest applied version, and it had none.

**Fix.** A prefix that has had no publication measures them from the last version of the enclosing rule set that included its keys (`FindInheritedIndex`).
`GET /v1/ruleset` returns that index, so `diff` and the question on a terminal agree with the leader.

**Sequel.** [A marked prefix forgot its older added keys](marked-prefix-forgets-added-keys.md).

**Test.** `TestFirstNestedApplyAsksBeforeDeletingAnAddedKey`.
