# A diverged site stopped restarted voters that heard it first

**Found by** an independent tester (a model) of [an earlier fix](diverged-site-stops-cluster-at-restart.md).

**How it showed.** One of four sites had diverged long before. After a crash of the voters, with the other sites paused for 1.5 s, voters counted as diverged for good.

**Cause.** The site still served the leader, which weighed its block against the sites that it had heard so far. That was none.

**Fix.** A summary says that its sender has diverged. A voter pulls nothing from a site that had diverged when they met, or against which most sites in contact have since followed it. That ends once more than half of all sites report later blocks.

**Considered.**

- Holding the decision for some seconds. Healthy sites may start minutes after the voters.
- Ignoring every diverged site. A site can ask a rolled-back leader, and diverge, before that leader has pulled its block. So a voter still pulls from a site that it sees diverge.

**Cost.** A leader that has overruled a minority of the sites and then restarts no longer stops for them. A site or a voter of 40c47cac behaves as before.

**A lead that was left alone.** A follower at the head of a voter that stops this way refuses reads too. It has the same state, which may hold writes of the fork, and a later block or history ends its refusal. This was read in the code, and not run.
Another lead, an [old contradiction](../../contradiction-beyond-the-leaders-log.md), was run.

**Test.** `TestLeaderPullsFromADivergedReplicaOnlyIfItIsNotOverruled`.
