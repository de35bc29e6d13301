# A large apply through a larger replica killed each leader in turn

**Found by** an independent tester (a model).

**How it showed.** Three voters had 1,024 MiB each, and a replica 3 GiB. The second `apply` of 990,000 keys at the replica got the leader killed, and the automatic retry the next one.

**Cause.** Only the listener that received a request charged its node's memory budget. The largest node of the fleet thus set the leader's limit. The leader also did not compare what it derives from a request with its limit.

**Fix.** Memory is charged at each step that spends it.

| Step | Bound |
|---|---|
| Receiving | The transport's budget for large requests is at most the node's 32%. It answers a larger request with `too_large` at the first fragment. |
| Decoding | The leader reads the token and the counts, and reserves in that token's share as for a client of its own. An upstream does so for a follower's write. Writes of up to 256 KiB are left to the leader's queues, so the fleet's ordinary writes take no reservation. |
| Evaluating | A rollback, an apply or a prefix deletion counts the operations and the undo records that it derives. With its request, it may take 63% of the limit beyond 160 MiB, or 27% of the limit if that is more. |

**Cost.** Forwarded writes over 256 KiB share the leader's memory, at first in [pools that were too small](large-apply-refuses-forwarded-writes.md). A small leader refuses transactions that it sometimes survived.

**Tests.** `TestLeaderReservesAForwardedWriteWhileItRuns`, `TestRequestOverMaxRequestSizeIsRefusedWithoutBeingReceived`, `TestLeaderRefusesASmallRequestThatDerivesMoreThanItsMemory`,
`TestNoRequestAtItsLimitStopsASmallLeader`.

**Failures.** My first bound on an evaluation was 55% of the limit. A leader of 256 MiB then reached 319 MiB, because it holds over 100 MiB for itself.
With the present bound it still reached 255 MiB in one run, during admitted transactions that followed each other at once: no limit covers its Raft log and its checkpoint. The test therefore gives it 320 MiB.
There the undo records of 16 MiB values took it to 378 MiB, and to 358 MiB when each entry also counted two transient copies. I took the rest for garbage, but forced collections left 340 MiB: about four copies are live. Each entry now counts those.

A leader of 512 MiB also admitted a version of 290,000 keys and then refused its rollback, so the short-lived list of a rollback's target now counts half.

The test showed an older bug: below about 1 GB, a transaction whose reservation grew into the last pool waited 10 s for the memory that it held itself, and got `overloaded`.
What it is about to release now counts as free. `TestLoneReservationGrowsToAllOfTheLastTier` shows it.

**Left.** The leader does not know the other voters' limits. A voter with much less memory than the leader can still be killed by a transaction that the leader admits.
