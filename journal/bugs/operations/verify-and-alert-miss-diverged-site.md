# `verify --min-percent` and an alert missed a diverged site

**Found by** an independent tester (a model).

**How it showed.** Beside a site that reported its own divergence, `verify --min-percent 75` passed. After that site's restart, `epilog_gossip_diverged` was 0 and `EpilogLogDiverged` resolved.

**Cause.** A diverged node applies nothing more, so it had no digest at the index and counted as one that could not be compared. The metric came from gossip's memory, and not from the stored divergence.

**Fix.** Such a node answers at once with its reason, which `verify` counts as `different`. One that knows of a later history stays `incomplete`, because it replaces its state by itself. The metric also reads the node's readiness.

**Cost.** None known. A diverged site of the third release that is behind the index still counts as `incomplete`.

**Tests.** `TestVerifyDoesNotExcuseADivergedSiteThatIsBehind` and `TestDivergedReplicaSuppliesNoOtherReplica`.
