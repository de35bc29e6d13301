# While every disk was slow, each election split its votes

**Found by** an independent tester (a model), as a lead: with syncs of 1.2 s on all voters, no write committed for 30 s after a leader kill.

**How it showed.** In the simulation of consensus, with syncs of 0.7 to 1.2 s, 5 of 18 runs had no leader after two minutes.

**Cause.** A candidate asks for votes only after a sync, and by then the others had become candidates too. The backoff added the same time to every voter's timeout, but their jitter stayed at 100 ms, so they remained in step.

**Fix.** The jitter grows with the square of the failed terms. All 30 simulated runs with those syncs then elected, in at most 47 s. The first term after a leader is unchanged.

**What it does not change.** The endless case was not seen on real processes. With syncs of 1.2 s, their write gap was about 30 s both before and after. In the simulation, some elections still take over two minutes from syncs of 2.4 s on.

**Test.** `TestElectionEndsWhileEveryDiskIsSlow`.
