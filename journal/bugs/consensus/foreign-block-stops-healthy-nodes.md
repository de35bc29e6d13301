# One site of a second cluster made healthy sites and voters stop

**Found by** an independent tester (a model).

**How it showed.** A site that had followed [copies of the voters](copied-voters-form-second-cluster.md) was reconnected. Sites that held only production's log declared themselves diverged,
and refused every read until they were emptied. Sometimes the leader gave up its vote too.

**Cause.** Gossip and the store blamed the local log for any signed block that did not follow it. Gossip kept that block and passed it on. The leader took any later
signed block as proof that its own majority had been rolled back.

**Fix.**

- A contradiction only makes the node ask the leader which block it has at the store's head. If that is the node's own, gossip drops the blocks that do not continue the store, and ignores their source for 30 s.
- Meanwhile the node neither pushes, offers nor serves those blocks.
- A block that a later confirmation denies causes the same question, since it may be too far ahead to contradict anything.
- A voter discounts such blocks while more replicas follow its chain than another one. With a tie it stops as before: it cannot tell a drill from its own rollback, and then the sites hold the only copy of acknowledged writes.

If the leader cannot compare, because it runs the previous release or has trimmed that block, the signed block counts against the node, as it did.

A rule by time was rejected: "the foreign block was sealed while this voter ran" fails on a restored machine whose clock is still in the past.

**Cost.** A diverged node answers for one more round trip to the leader, plus up to 250 ms. While it reached no leader it kept answering, [which was a bug](contradicted-site-serves-without-leader.md). A healthy node pauses for as long.
If a majority of the voters is rolled back, and most sites in contact had not passed that image either, the voters continue and the other sites count as diverged.

**Tests.** `TestReplicaOfASecondClusterStopsNoOtherNode` on real processes, `TestForeignBlockIsNotPassedOnAndIsDropped`, `TestJumpToAForeignChainIsUndone` and
`TestVoterDiscountsAForeignBlockOnlyIfMostReplicasFollowIt`.

**Wrong guess.** The first version of the process test restarted the diverged replica, and passed without the fix: peers pull only what a running node's gossip window holds. It now isolates that replica, and
failed 3 of 3 runs without the fix.
