# Replicas with a CPU quota served snapshots slowly

**Found by** an independent tester (a model). It was a regression of [an earlier fix](starved-replica-serves-its-peers.md).

**How it showed.** Two sources with a quota of 0.5 cores served 1.9 MB/s, against 26 MB/s before. From reading, one site with a quota under 2.2 cores also turned prefetching off for the whole cluster.

**Cause.** The quota bounded the spare CPU for every user. Their fixed reserves guard against waits for a full core, and took most of a small quota.

**Fix.** Gossip, admission and a current source use the host's idle time again. Only a replica that catches up counts its quota, and one below a core as one slower core. The sources now served 21 MB/s.

**Cost.** A current source can use up its quota by serving, as in the previous release.

**Test.** `TestQuotaBoundsOnlyTheSpareWithinIt`.
