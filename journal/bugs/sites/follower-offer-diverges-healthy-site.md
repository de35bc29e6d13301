# A follower's offer made a healthy site diverge

**Found by** an independent tester (a model) of the [offers of followers](../restores/vouch-takes-no-writes-from-followers.md), which had caused it.

**How it showed.** The only voter had returned to a machine image and ran on. A follower held the lost writes, and its upstream was down. When that site started, the follower sent it those blocks, and it refused reads from then on.

**Cause.** A site took offered blocks whenever it was stale or had just started. A signature and a hash link do not show that the cluster still has a block.

**Fix.** A node takes them only for 30 s after a vouched voter's search has reached it. The search marks its polls. That history is about to end, so the store will be replaced whatever it takes.

**Cost.** The transfer begins with the vouch, and no longer before it.

**What remains.** A vouched voter with an empty store searches until it hears a running cluster. A stale site that it polls in that time takes offers too.

**Test.** `TestOfferIsTakenOnlyDuringASearchWhichWaitsForIt` and `TestOnlyTheSearchOfAVoterMakesASiteAskForAFollowersBlocks`.
