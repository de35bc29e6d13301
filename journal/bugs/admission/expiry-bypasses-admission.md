# The expiry of many keys made a site stale

**Found by** the model that fixed [the reserve of staging](batches-take-staging-reserve.md), in the code. On real processes, 100,000 keys of 66 bytes that expired together put a site at 6.8 Mbit/s past 3 s.

**Cause.** Expiry could run whenever the floor of staging had room, and was never charged to it. Beside few writes, only the fixed limits paced it.

**Fix.** Expiry follows the fleet's limit and its own reserve, which already includes the floor. A round is no larger than a fragment. That site then stayed within 0.9 s.

**What failed.** The pace alone passed in the model, and still left the real site 6 s behind. Rounds of 1,000 keys were [larger than the queue of its link](../gossip/large-blocks-slow-pulls.md).

**Cost.** Those keys take about 10 s to expire while that site is connected, in more transactions.

**Test.** `TestExpiryOfManyKeysFollowsTheSite` had a lag of 2.4 s, against its limit of 1 s.
