# A leaf on a starved host fell more than 3 s behind

**Found by** the model that ran `rolling-upgrade` on an overloaded machine: [a leaf was 3.2 s stale, and 4 s in a second experiment](../../promotion-commit.md). It did not find the cause.

**How it showed again.** Only in the overlay simulator. Fourteen replicas pause at random for half of the time, up to 550 ms at once, while feeders restart. At 9de40e7, 3 of 96 seeds
passed 3 s of staleness. `rolling-upgrade` from 9de40e7 passed on real processes, with 19 nodes on six cores. So this is a cause that fits those runs, and not one that was traced in them.

**Cause.** Pauses lengthen the round trips of probes, which counts as congestion. A congested node pulls only two blocks at a time, to leave its link to the push. But starved feeders
suspend their push for the same reason, so nothing carried the log.

**Fix.** For a second after a pause of its own process, a node does not limit its pulls. No seed of 96 passes 3 s now, and the worst latency of 48 fell from 2.7 to 2.3 s.

**What failed.** A limit that grew with the queueing delay left one seed at 3.7 s. The same test showed that the new [suspension of push](../admission/flood-breaks-freshness.md) made starved hosts worse,
2.8 s against 1.6 with pauses of up to 300 ms, so a pause now prevents that too.

**What remained.** A host that both pauses and has a full link got neither protection of that link, until [a later fix](../admission/flood-delays-pausing-site.md). A burst left it 2.4 to 5.5 s stale, against 2.4 to 6.0 at 9de40e7.
 Three signs of a full link were tried, to suspend push despite the pauses: a rise of the pushed bytes, gaps with shards of nearly every stripe, and both.
They brought most such runs under 3 s, but each put starved leaves over it again, on 8 of 24, 1 of 48 and 2 of 96 seeds.

**Test.** `TestLeavesStayFreshWhileStarvedFeedersRestart`, on a seed that failed at 9de40e7.
