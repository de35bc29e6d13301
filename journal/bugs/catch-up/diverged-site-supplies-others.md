# An emptied site downloaded the lost side of a fork again

**Found by** a model that read the code, as a lead.

**How it showed.** The only voter returned to a machine image, and three sites diverged. One was emptied, as the manual says, four times. The fourth time it fetched the lost blocks from the other two,
and counted as diverged again. No answer was wrong.

**Cause.** Both sides of such a fork are signed, and a diverged node still served its log to catch-up.

**Fix.** A diverged node refuses the catch-up requests of replicas. It still serves voters, since it may hold the last copy of the data after a vouch.

**Cost.** None. An emptied voter can still take the lost side from a diverged site, and must then be emptied again.

**Test.** `TestDivergedReplicaSuppliesNoOtherReplica`, on real processes.
