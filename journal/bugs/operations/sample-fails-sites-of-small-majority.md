# The readiness check failed healthy sites while the voters were down

**Found by** a developer (a model), from [the error rates of the sample](../../reachability.md#error-rates).

**How it showed.** With no voter and 40% of the sites unreachable, `/readyz?max_lag` failed at 7% of the others, in the simulation.

**Cause.** A sample of 64 sites cannot decide so close a split.

**Fix.** If the sample has no majority although 20 of it answer, the node continues the count with up to 400 sites, before its evidence expires. Up to 400 sites it then finds every such majority.

**Option that lost.** Letting the peers' verdicts also pass a node would cost no probe. But their evidence outlasts a partition by 10 s, and the previous release gives no verdict.

**Cost.** A node in a minority of about 30% to 50% probes up to 400 sites once, and then has four more probes pending. Smaller minorities send no more than before.

**Tests.** `TestOutageOfTheVotersFailsNoSiteOfASmallMajority`, which now requires the whole minute, and `TestLargeMinorityLimitsItsProbes`.
