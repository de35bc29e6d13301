# A long transaction of incompressible versioned values delayed a site with a narrow link

**Found by** an independent tester (a model). One transaction of 6 MB left a site with a quarter to spare about 4 s behind.

**Causes.** The floor of such values is eight times the rated log, and a long transaction had all of it until a queue was reported. A site's log time also continues while it waits for a block,
so the leader took 0.3 s of that log for applied, and opened the floor again.

**Fix.** A long transaction leaves the floor while the unconfirmed log would take the sites 1.9 s, at the rate that they have confirmed in the last second. Over five link rates and three distances,
the highest lag of the model fell from 4.9 to 2.2 s. On real processes at 6.8 Mbit/s, 4.4 MB passed 3 s before, and stayed within 2.5 s after.

**What failed.** That window was meant to replace the limit that follows the reported queue. Alone it reached 5.6 s with the applied or the sustained rate, and 3.5 s with the confirmed one. Both apply now.

**What cannot all hold.** 3,000 such changes are within a second of the floor, and make 4.5 MB of log. That link carries 0.69 MB a second, so it needs 6.5 s for them, and each
further second of the floor adds 5.5 s of lag. Without versions they make 2.2 MB, and each second adds 2.2 s. No schedule accepts that rate and keeps the site within 3 s.
A [single transaction](short-transaction-delays-site.md) is staged more slowly. For a series, and for small writes, the floor wins, and one second of it leaves the model's site 5.9 s behind.
`TestSeriesOfIncompressibleBatchesLeavesTheSiteFresh` is expected to fail.

**Cost.** On a fleet with room, 9 MB of such values take 4.0 s instead of 3.4 in the model.

**Tests.** `TestVersionedIncompressibleTransactionLeavesTheSiteFresh` failed in its three cases. `TestFloorIsCommittedInLongTransactionsWhileTheSiteHasRoom` guards the floor.
