# Undoing `apply --prune` or `del --prefix` lost recent keys and revived a lifted block

**Found by** an independent tester (a model).

**How it showed.** A block written after the good apply stayed deleted. A lifted 30-day block returned in place of the 3 s challenge that the bad version had pruned. Nested rule sets stayed empty, with no notice.

**Cause.** The command took every item from the previous apply, and used the undo records only to choose among them.

**Fix.** A block now comes from the undo record of the version that removed it. After a deletion of the whole prefix, `previous` is the state just before it. A nested rule set that an undone version
emptied returns whole, unless it has been written or frozen since; then the command names it and the index to restore. The commit is also a publication of each nested rule set that it changes, which records their owners.
So `rollback --prune` no longer refuses nested expiring keys.

**Rejected.** Restoring nested keys one by one would mix two versions of that rule set. Undoing whatever an undone version did to it would let a rollback without `--prune` delete its keys.
Letting `rollback --prune` return every removed block made a repeat bring back what the first had pruned.

The guarantee said that a lifted block always stays lifted, and the manual that `--to INDEX` restores it. The guarantee now names the targets. An index asks for a whole state, and it is the only way to undo a mistaken `del` of blocks.

**Test.** `TestRollbackRestoresWhatTheUndoneVersionRemoved`, `TestRollbackRestoresThePrunedBlockAndNotAnEarlierLiftedOne`, `TestOuterRollbackRestoresTheOwnersOfNestedExpiringKeys` and `TestOwnersMatchTheModel`.

**Across the upgrade.** Another tester (a model) undid a `del --prefix` that a leader of the third release had recorded, and the keys put since the last `apply` stayed deleted. That record
does not say that it is a deletion. An applied version that is newer than the mark is now taken for one (`TestPreviousUndoesADeletionThatTheThirdReleaseRecorded`).
