# A vouch took no writes from followers

**Found by** a model that read the manual.

**How it showed.** Only a running full follower had an acknowledged write, and the new history lacked it.

**Cause.** A vouch polls voters and replicas. No node can call a follower.

**Fix.** A stale full follower offers each upstream the blocks that it lacks. A stale replica or a vouched voter applies those that are signed and continue its chain, and the vouch then finds them as it finds any replica's.

**Cost.** While it is stale, a full follower sends each upstream two more small requests a second.

**What stays open.** An upstream that lacks the follower's token refuses the offer, and one that is behind the follower's log would need its snapshot. The vouch does not wait for an offer that has not begun. The reproducer now creates the token among the lost writes.

**Tests.** `TestVouchKeepsWhatARunningFollowerHolds`, `TestOfferIsTakenOnlyIfItIsSignedAndContinuesTheLog`. `TestFollowerTakesTheHistoryOfAVouch` now stops its follower during the vouch, so that it still has lost writes.
