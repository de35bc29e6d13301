# A rollback can undo the edits before a deletion by the second release (open)

**Found by** a developer (a model), by reading. It is what remained of [an earlier bug](bug-rollback-passes-earlier-deletion.md).

**How it shows.** The second release applies a file, takes an edit, deletes the prefix and applies again. After the upgrade, the second `rollback --to previous` restores the first apply, without the edit.

**Cause.** That release stored neither that a version is a deletion, nor the retirement records from which it is inferred for the third. It looks like an apply of an empty file, for which that result is right.
No further fix was attempted.

**Test.** `TestPreviousUndoesADeletionThatTheSecondReleaseRecorded` is expected to fail.
