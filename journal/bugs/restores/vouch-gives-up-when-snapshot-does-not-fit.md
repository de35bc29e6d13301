# A vouched leader gave up on a snapshot that did not fit on its disk

**Found by** an independent tester (a model).

**How it showed.** The leader had 40 MB free, and a healthy site offered 60 MB. After 30 s the new history started from the leader's old state, and lost about 1,050 writes.

**Cause.** Catch-up empties the spool to make room for a snapshot, and relies on the next live block to show the gap again. None is live during a vouch, so it took the store for current.
The leader recognized a full disk only by the failure to apply a live block.

**Fix.** After a vouch, catch-up also counts as behind while gossip knows a later block than the spool holds. So it keeps trying, and the leader
[waits while a newer node answers](vouch-loses-writes-of-damaged-site.md). Its alarm mentions its own disk too.

**Failed attempt.** That wait alone did not help, because an idle catch-up polls nobody. The tester's script lost the writes in both runs.

**Test.** `TestCatchUpContinuesToTheKnownHeadWithAnEmptySpool` failed without the fix.
