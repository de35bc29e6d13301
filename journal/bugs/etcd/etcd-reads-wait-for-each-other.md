# Concurrent etcd reads of a large prefix waited for each other

**Found by** an independent tester (a model).

**How it showed.** 24 clients of one token listed a prefix of 60 MB at once. 17 to 24 got `overloaded` after 10 s, at an idle node. So did three clients of 300,000 keys.

**Cause.** `Range` and `Txn` reserved memory as they scanned, and waited for more while they held a partial response. Together they filled the token's 384 MiB.

**Fix.** A response grows only without waiting. If it cannot, the call discards it, releases its memory, waits for up to twice as much, and evaluates the same state again.

**A gap in the fix.** A second tester (a model) found that a request of over 8 KiB kept its own few kilobytes in the last tier while it waited. Two such calls that each asked for the whole tier
waited for each other. The request's charge now moves to the tier of its size if that has room (`TestCallThatWaitsForMemoryLeavesTheLastTier`).

**A fault of that fix.** Its first form released the charge and queued for it again. A third tester (a model) sent 1,600 requests of 2.5 MB, which then waited uncharged, and the node took 5.8 GiB.
The new charge is now taken before the old one is released (`TestRequestStaysChargedWhileItsCallWaitsForMemory`).

**Cost.** A call that meets a full budget repeats a part of its scan.

**Test.** `TestConcurrentReadsOfALargePrefixTakeTurns` fails without the fix. In the tester's script all 24 clients now have their answer within 6 s, and the three within 4 s.
