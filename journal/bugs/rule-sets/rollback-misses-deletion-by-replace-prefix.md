# A rollback after an empty `replace_prefix` restored an older version

**Found by** an independent tester (a model).

**How it showed.** A `replace_prefix` without puts deleted a rule set of two versions. `rollback --to previous` exited with code 0 and restored the first, without the temporary block that was deleted.

**Cause.** The leader reduces a replacement to its difference before it records the version. That has no range deletion over the prefix, so it counted as an edit.

**Fix.** The leader also labels a version as a deletion if the submitted replacement covers its prefix and puts nothing there. The logged operations, and what guards count, are the same.

**Cost.** None. A version that an earlier leader recorded stays an edit; pass an index to undo it.

**Test.** `TestPreviousUndoesAReplacementThatEmptiesARuleSet`.
