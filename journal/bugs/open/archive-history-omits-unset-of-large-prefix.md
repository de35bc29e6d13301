# The history of an archive omits the deletion of a staged key

**Found by** an independent tester (a model). **Not fixed yet.**

- Effect: wrong answer in plain use. Promise: archive.md, "`rollout unset`: A write to the base, such as `del --prefix`".
- Steps: a rule set with 20,000 values of 100 bytes under `routes/beta/` (one value of 1 MB does it too). Stage the new key `routes/beta/api` with `apply --only site=site-1`. `del --prefix routes/beta/`. The canary answers 404.
- Expected: `rollout unset`. Got: the newest change is `rollout put`, with no notice. A later abort is then listed as what withdrew the key. With 20 values (the control) the fix works. 40c47cac has it at every size.
- Cause: the deletion is a staged transaction at that size, so the base's `DeleteRange` and that of the rollout's entries (`rangeOps` of `FollowWrite`) are in different lists of operations. archive/history.go `selectOps` looks for the second only in the list that has the first, and the tables do not index it.
- Untried fix: when a fragment has a range deletion of the key, apply `findDeletedEntries` to the staging's commit too (`readCommit` already decodes it), and to its other fragments if the operation can be there.

**Test.** The reproducer `archive-history-omits-unset-of-large-prefix`, which is expected to fail.
