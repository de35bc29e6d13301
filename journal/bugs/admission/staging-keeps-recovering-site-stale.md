# An apply kept a site stale after its link had recovered

**Found by** a developer (a model), in the model of admission. [An earlier fix](stale-site-starves-staging.md) caused it, and it was never released.

**How it showed.** A site with 14 Mbit/s carried a steady load of random values. During an `apply` its link narrowed to 7 Mbit/s for 10 s. It was still 3.5 s behind 32 s later.

**Cause.** Staging took any stale site beside such a load for one that could never recover, and then used up the capacity with which it would have.

**Fix.** The leader measures what a stale site applies in 3 s. Staging ignores the site only if that is under 1.05 times the writes. The site above is within 3 s after 8 s.

**Why the earlier attempts failed.** They compared the same two rates. But the accounts share a block's compressed size by their uncompressed sizes, so random values seemed 13% cheaper
as soon as JSON was staged beside them. The writes now count at their cost in blocks that hold nothing else.

**Cost.** An `apply` beside a site that can never recover waits 3 s more. The case of the earlier fix took 18 s, of which about half passed before the site was 3 s behind.

**Tests.** `TestStagingWaitsForAStaleSiteThatCarriesTheSteadyLoad` and `TestCostOfWritesIgnoresAStagingInTheSameBlocks`.

## What remains: a site that stops answering

The tester's script pauses the site for 4 s, and fails before and after this fix, as it does with the previous release. It has another cause than it assumed. The paused site stops
counting, so the leader sends the rest of the `apply` within 2 s, at the speed of the others. The site then needs over 30 s for that log beside the steady load.

A leader cannot tell a pause from a crash while it lasts. If it waited for every silent site, each crash among 900 would delay every large transaction, and a pause longer than that wait
would have the same effect as now. Waiting for the site once it is back does not help, since the log is already committed.
