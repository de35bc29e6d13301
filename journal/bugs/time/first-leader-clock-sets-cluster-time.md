# The first leader's clock alone set a new cluster's time

**Found by** an independent tester (a model).

**How it showed.** The first leader of five voters was two hours ahead, and was corrected seconds later. A put with an `expires_at` in one hour was acknowledged and absent at once.
With a slow clock, keys outlived their `expires_at`.

**Cause.** An empty store skipped `FetchMajorityTime`, because no earlier block would limit the error of a slow peer. Every later leader continues the first block's time.

**Fix.** The first block has the median of the voters' clocks. If the voters that have not started could move it by over a minute, the leader waits and logs the offsets.

**Cost.** A bare majority of founders with one wrong clock accepts no write until that is corrected or another voter starts.

**Tests.** `TestFirstBlockHasTheTimeOfAMajority` failed without the fix. `TestFetchInitialTime` covers the rule.
