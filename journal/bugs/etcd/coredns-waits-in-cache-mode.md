# CoreDNS waited for the leader at every query

**Found by** an independent tester (a model).

**How it showed.** At a current site that reached no voter, a query took 205 ms, against 0.6 ms in the third release.

**Cause.** The [fix for Traefik](traefik-keeps-old-route.md) made cache mode honour a linearizable read. Its upgrade step was to set `serializable`, which the example's Corefile does not do, and the node had no setting for local reads.

**Fix.** The mode `local` reads as `cache` did in the third release. The changelog and the example name it.

**Rejected.** Letting `cache` keep its old meaning would leave Traefik's wrong answer in every existing configuration, and a slow answer is the lesser fault. A node cannot tell the two clients apart, because Traefik's reread arrives at an endpoint that has no watch.

**Test.** `TestLocalModeNeverWaitsForTheLeader`.

**Cost.** A site that keeps `cache` still waits.
