# While every disk was slow, each election split its votes

**Found by** an independent tester (a model), as a lead: with syncs of 1.2 s on all voters, no write committed for 30 s after a leader kill.

**How it showed.** In the simulation of consensus, with syncs of 0.7 to 1.2 s, 5 of 18 runs had no leader after two minutes.

**Cause.** A candidate asks for votes only after a sync, and by then the others had become candidates too. The backoff added the same time to every voter's timeout, but their jitter stayed at 100 ms, so they remained in step.

**Fix.** The jitter grows with the square of the failed terms. All 30 simulated runs with those syncs then elected, in at most 47 s. The first term after a leader is unchanged.

That ended the endless case, but on real processes the write gap stayed at 30 s and more.

## The causes

Five voters ran under `strace`, which delayed each `fdatasync`, for 30 s of writes and then a kill of the leader. A flush is two syncs, of the log and of the witness. Each cell is one run.

| Sync | Terms in those 30 s: before; after | First commit after the kill: before; after | Terms after the kill: before; after |
|---|---|---|---|
| 650 ms | 6; 0 | 14.0 s; 6.8 s | 3; 1 |
| 1.2 s | 4; 0 | 40.7 s; 17.8 s | 6; 1 |

The floor is five to seven flushes: up to two for what the disks have queued, the candidate's term, the votes, the first entry, and up to two for the write.

- **A leader took its disk for the slow one.** It resigned if a majority was ahead of it for 400 ms. Equal disks are out of phase, so a majority often is. It must now also be three times as fast.
- **No timeout knew the disk.** An election needs two flushes, and the others campaigned after 400 ms. Each voter now adds three of its own last flushes once a campaign has begun.
  The first campaign after a leader's failure starts as early as before, and with fast disks nothing changes.
- **A pre-vote deferred a voter only once its response had left,** behind the queued writes, and only before the first term without a leader. It now does so on arrival, and once for each term.
  With the longer timeout alone, the simulated failovers were slower than before, since each split vote cost more.

In the simulation with flushes of 0.7 to 2.4 s, 163 of 180 failovers take one election, and the others two. Voters whose writes have waited for 800 ms say that they cannot lead, so two can rank first.
Before, none of 30 finished in the time of one election, but that model also charged a sync for a pre-vote, which a real disk does not need.

**Tests.** `TestElectionEndsWhileEveryDiskIsSlow`, `TestEquallySlowDisksCauseNoElection` and `TestFailoverWithSlowDisksUsuallyTakesOneElection`.

## Why the failover still outlasts a write's timeout

Four flushes follow each other in any failover: the candidate's term, the votes, the first entry, and the write. With syncs of 1.2 s they take 9.6 s, and the election timeout adds 0.4 s.
So 10 s is out of reach even with empty queues, unless one of these orders is given up. None was tried, because each is what keeps an acknowledged write safe.

| Order | Without it |
|---|---|
| The log is synced before the witness | A power loss could leave the witness ahead, and make every voter distrust its disk |
| A candidate's term is durable before it asks for votes | It could crash and win the same term again |
| The first entry commits before the leader evaluates a write | The leader would decide on a state that may lack committed blocks |
