# Each restored key counted as expiring earlier by the rollback's largest delay

**Found by** an independent tester (a model), in [an earlier fix](rollback-after-election-keeps-bad-feed.md). No release had it.

**How it showed.** A rollback restored entries from before and after an outage of 40 s. An apply that deleted live ones was a repeat, so `--to previous` went back too far.
A guard accepted a cut of their lifetimes from 30 s to 2 s.

**Cause.** A rollback records its delays, but not which key has which. The check for a repeat and the guards subtracted the largest from every key.

**Fix.** They subtract the smallest, so no key counts as expired before its named deadline.

**Cost.** A key with a larger delay [counts as live for too long](rollback-stays-on-feed-with-mixed-delays.md), and a guard can count a change of its deadline as a deletion.

**Test.** `TestRestoredKeyDoesNotTakeTheDelayOfAnOlderOne`. The tester's script passes.
