# A vouched leader gave up before it had polled the only newer site

**Found by** an independent tester (a model).

**How it showed.** One of 100 sites in the leader's region held the newest state. In two of three runs the new history started without it, and lost 470 writes.

**Cause.** Catch-up replaced one of its 12 near sources every 500 ms, and each new list of peers reshuffled the candidates. So 30 s made about 70 random draws.

**Fix.** After a vouch, catch-up first polls the peers that it has not polled, then those that are ahead, and drops a neighbor that offers nothing at once. The leader gives up only once every peer has been polled.

**Cost.** If no node supplies the newest known block, each 12 unreachable sites of a region add up to 3 s to the search, which runs during the timeout of 30 s.

The search started only once gossip had shown the leader a later block, which was [another bug](vouch-misses-site-without-log.md).

**Tests.** `TestOnlyNewerPeerIsFoundAmongManyAfterAVouch` failed without the fix. `TestVouchWaitsUntilEveryPeerWasPolled` covers the wait.
