# A site that caught up from cut-off sites kept the estimate of its old state

**Found by** an independent tester (a model), on real processes. The [proofs of staleness](../consensus/unsigned-confirmations.md) caused it.

**How it showed.** A site with `serve-stale-on-start` and `max-staleness` started beside cut-off sites and caught up, but refused reads for the age of the state that it had started with.
One that started with an empty disk was not ready after its next restart.

**Cause.** Cut-off sites can prove no bound. The estimate that stands in was set once, at the start, and the `caught-up` record was written only with a bound.

**Fix.** The estimate follows the leader's time of the last applied block, and the record is written with it too.

**Cost.** That estimate compares the leader's clock with the site's. A block from the site's future leaves the previous estimate in force.

**Test.** `TestSiteThatCatchesUpFromACutOffSiteEstimatesItsNewState`.
