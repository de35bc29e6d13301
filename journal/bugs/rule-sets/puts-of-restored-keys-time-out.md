# Puts of keys that a large rollback restores can time out (open)

**Found by** a developer (a model), as the cost of [an earlier fix](temporary-puts-restart-rollback.md).

**How it shows.** In the sequencer's test, temporary blocks arrive on the keys of an expiring feed of 16 MB while it is rolled back. The first restarts the staging, and the next waits 4.4 s for the commit.

**Cause.** A rollback keeps a temporary block, so its staged put of that key becomes obsolete. A staged put cannot be withdrawn, because watchers see every operation. The block must wait, or the staging must restart.

**Why it is open.** Restarting each time was the earlier bug. Withdrawing a staged operation needs a new log format that every node understands, and was not attempted. Nothing is lost or answered wrongly.

**Test.** `TestPutOfARestoredKeyDoesNotWaitForTheRollback` is expected to fail.

**Considered later, and not built.** The rollback could put the block again after its staged put, which needs no new format. But that gives the block a new index, so its writer's next condition fails,
and watchers get a value that no state has had. The undo references and the patches also assume one operation for each key.
