# A diverged site stopped the cluster at the next outage of the voters

**Found by** an independent tester (a model).

**How it showed.** One site of four was 1,000 blocks ahead on a lost chain, and knew that it had diverged. After a restart of all voters, each one that was elected took itself for diverged.

**Cause.** The site still answered pulls. While no leader committed, voters and healthy sites jumped to its head, which needs no hash link. After a jump, `GetCredibleHead` cannot discount that block.

**Fix.** A diverged node answers only the leader's pulls. A voter does not jump within a history while most replicas in contact are on its chain, which covers a former leader that holds such a block.

**Rejected.** Announcing no head. A site also counts itself as diverged when the leader is the one that was rolled back, and those announcements are how that leader finds out.

**Cost.** A voter that is behind together with most of its sites jumps after they do. A diverged site of 40c47cac still answers every pull.

**Tests.** `TestDivergedNodeAnswersOnlyThePullsOfTheLeader`, `TestVoterJumpsOnlyOnceMostReplicasHaveLeftItsChain`.

**A test that changed.** `TestDivergedReplicaSuppliesNoOtherReplica` waited until an empty replica had pulled the diverged one's head. It now requires that this does not happen. That replica then starts no catch-up, so `TestDivergedSourceOffersNothingToAReplica` covers the refusal there.
