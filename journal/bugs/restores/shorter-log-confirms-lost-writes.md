# A node far ahead of the cluster's log served lost writes as current

Found by an independent tester (a model).

After a vouch, a site that was over 10 s of log ahead of the new leader reported a staleness of 170 ms, and answered linearizable reads with a lost value.
[A vouch now starts a new history](vouch-forks-history.md), but an older machine image of the only voter leaves a shorter log too.

**Cause.** Gossip compares hashes only for the blocks in its window. It took a confirmation of any earlier sequence for one of its own log. A linearizable
read compared indexes alone. A snapshot could later replace the diverged state, which may be the only copy of its writes.

**Fix.** A confirmation says that nothing later was committed at a given time. If the node held a later block by then, the logs differ, whatever the hashes.
Such a confirmation bounds no staleness. It is unsigned, so the node then asks the leader for its position, and records a divergence only on that answer. Every
linearizable read makes the same comparison, and refuses a leader of a replaced history. A diverged node saves its state before a snapshot replaces it.

Marking the node as diverged on the confirmation alone was rejected: one bad replica could stop all its neighbors.

**Cost.** A node that has just started ignores a confirmation of a position before its own from the last 3 s before the start, and waits for the next. A running
node that reconnects can answer `min_index` reads for the quarter of a second until it has asked the leader, as it did while it was cut off.

**Tests.** `TestReplicaFarAheadOfTheClusterHasDiverged` and `TestConfirmationOfAShorterLogBoundsNoStaleness`. `TestDivergedReplicaStopsAnswering` used a
vouch to diverge, and now uses a machine image, with the same assertions.
