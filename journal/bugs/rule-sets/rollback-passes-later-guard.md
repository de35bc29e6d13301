# A rollback put a protected network back

**Found by** an independent tester (a model).

**How it showed.** An operator deleted a bad block and protected the network. After one more apply, the feed's token rolled back past the guard.

**Cause.** A rollback was exempt from every guard older than the first undone applied version, although it also undid earlier edits.

**Fix.** Each operation of a rollback has the index of the first change that it undoes: that of its undo record, or the creation of the key that it deletes. A guard judges those that undo changes from before it was set.

**Rejected.** Dropping the whole exemption if any undone change is older than the guard. One old manual edit would then make the guard refuse the rollback of an apply that it had accepted.

**Cost.** For an index that is only in the log, nobody knows when a key was replaced. A guard that was set after the next index therefore judges every restored key, also for an administrator.

**Test.** `TestGuardJudgesTheUndoingOfOlderChanges`.
