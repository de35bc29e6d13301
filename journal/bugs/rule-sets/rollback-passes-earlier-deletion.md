# A rollback past a `del --prefix` of the third release undid the edits before it

**Found by** an independent tester (a model).

**How it showed.** A key was deleted by hand, the third release deleted the whole prefix, and an `apply` followed. After the upgrade, the second `rollback --to previous` restored that key.

**Cause.** The third release did not record that a version is a deletion. That was inferred only for versions newer than the mark, so the next `apply` or `rollback` hid it.
`previous` was then the apply before the deletion, and not the state just before it.

**Fix.** Each publication's retirement record is named after the mark that it replaced. An applied version between the two did not put the mark, so it is a deletion.
`versions.List` infers this, so the rollback of an enclosing rule set sees it too.

**Cost.** Listing versions also reads the keys of up to 200 such records, while a version of an earlier release is kept. The second release wrote none, so [a deletion that one of its applies follows](rollback-passes-deletion-of-second-release.md) cannot be told from an apply.

**Test.** `TestPreviousUndoesADeletionThatTheThirdReleaseRecorded`.
