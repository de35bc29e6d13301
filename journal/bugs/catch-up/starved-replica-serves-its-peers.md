# A starved replica served its peers instead of finishing its download

**Found by** a developer (a model), in [a cold start of the full fleet](../../full-fleet-cold-start.md). An independent tester (a model) showed it with a CPU quota.

**How it showed.** Such a replica sent up to three times what it received, and took over twice as long as the others.

**Causes.** The bound on serving never fell below 2 MiB/s. And under a control group's quota the host's cores are idle, so the replica took itself for one with ample CPU.

**Fix.** With under 0.35 of a core spare, the bound is twice the received rate, and the replica withdraws its offer below 1 MiB/s. The spare CPU is at most what the process leaves of its quota.
With 0.02 cores, the tester's replica now sent nothing while it received 74 MB, and was current together with the first of its peers.

**Option that lost.** Removing the minimum for every one-core host would make all of them withdraw at the start of a cold start, when each receives little because sources are scarce.

**Cost.** A quota now also counts where gossip chooses relays, and where the leader chooses the block interval and a prefetch. That was a [regression](cpu-quota-slows-snapshot-sources.md), and was undone.

**Left.** A replica that fetches less than the log grows still ends its pause of gossip after a minute. No large fleet was run with this fix.

**Tests.** `TestStarvedDownloadBoundsServing`, `TestDownloadThatWaitsForItsSourcesKeepsServing` and `TestQuotaBoundsOnlyTheSpareWithinIt`.

**Later.** [A reserve that follows the lag](../../cold-start-starved-hosts.md) replaced the bound, and `TestLaggingDownloadServesOnlyWithAmpleCPU` the first two tests. The pause of gossip now lasts.
