# A cache's reads paused for 3 s instead of 1 s when its site was cut off

**Found by** an independent tester (a model). It took a cut between the leader's answer and the arrival of its block.

**Cause.** While the node waited for the block, it asked the leader nothing, so it could not find it silent.

**Fix.** It asks again every 250 ms. Ending every wait after 1 s would have served old values during each large transaction.

**Test.** `TestCacheWaitsForABlockOnlyWhileTheLeaderAnswers`.
