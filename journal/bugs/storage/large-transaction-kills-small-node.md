# One legal transaction killed a small replica or follower at every start

**Found by** an independent tester (a model). It was a known issue for followers; the tester showed that a replica loops too.

**How it showed.** A node in a control group of 256 MiB received one `import` of 990,000 keys of 200 bytes. The kernel killed it, and again within 3 s of each start.

**Cause.** The store indexed each open staging in anonymous memory, but counted only the committed layers toward its limit. The replay at a start had no limit at all, so it rebuilt the same staging from the local log.

**Fix.** A replica or follower drops the layer of a staging that does not fit, and stops only before the block that commits it. A snapshot then passes that block. The replay at a start
and the one after a snapshot obey the same limit. [The design](../../oversized-transactions.md) has the alternatives.

**Cost.** On such a node the transaction, and every write after it, is visible only after the snapshot. The leader marks a requested checkpoint at most every 30 s. A replica computes one more CRC-32C of each fragment.
A node that starts with a lower limit than its log needs serves an older state than before, with its staleness, until the snapshot.

**Tests.** `TestReplicaPassesAnOversizedTransactionBySnapshot`, `TestAbortedOversizedTransactionDoesNotStopAReplica`, `TestTransactionThatFitsAfterAPendingCheckpointNeedsNoSnapshot`,
`TestStartWithALowerLimitStopsBeforeTheChangesThatExceedIt`, `TestRebuiltStagingLayersMatchModel`, and `TestNoTransactionTakesAReplicaPastItsMemoryLimit`, which was an expected failure.

**Wrong guess.** I first kept the replaced generation of a node whose replay had stopped, as after a panic. The store later replays a kept generation whole, which would have ended the process again.
