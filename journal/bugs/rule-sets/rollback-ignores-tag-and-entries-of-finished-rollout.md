# A rollback just after a finish ignored the tag and the entries of that rollout

**Found by** an independent tester (a model).

**How it showed.** `--to stable --freeze` went to an older version with that tag. `--to previous --freeze` emptied every site without a question.

**Cause.** Only `previous` knew of a finished rollout, and the question counted the entries of the base.

**Fix.** The tag of a finished rollout names it, and the rollback is refused until it is a version. Its entries count as deleted in the question about an emptied rule set.

**Cost.** A rollback to that tag must be repeated after the completion. Every site already has that version.

**Test.** `TestRollbackCountsTheTagAndTheEntriesOfAFinishedRollout`.
