# A member change whose commit only the leader knew of

## Problem

Simulator seeds 4206 and 6294 [failed `convergence`](release-3-fault-check.md#three-voters-can-stop-electing). Replacing one of three voters passes through
the voters {A, B} and the learner L. A commits L's promotion with B, reports three voters and loses its disk. B and L hold the entry, but the library
applies a member list only when it knows of the commit. So B still needs A's vote.

That was one member of a kind. Scripted tests stopped 08c27fa in each of these cases too:

| Case | Why nobody was elected |
|---|---|
| Five voters, two disks lost | The three survivors needed three of the four old voters, and one of them was the learner. |
| Removal from four or six voters | The survivors still needed the removed voter. |
| Addition to three voters, with only the leader gone | One follower knew of the commit and needed the learner's vote. The learner had the longest log, and could not campaign. |
| A follower loses its disk before the commit | The leader and the learner held the entry, and could not commit it. |
| Power loss | The WAL does not sync the commit index, so a voter can forget a commit. |

## Options

Only the last was built. The others were decided by analysis.

| Option | Verdict |
|---|---|
| Advance the commit index when a probe announces a newer list | In 4206 no node knew of the commit. A probe also lacks the entry's term. |
| With two voters, infer the commit: B is in every majority | It helps no cluster of five, and no removal. |
| Sync the commit index | It helps only after a power loss. The message may never have arrived. |
| Report a promotion only once a second entry has made its commit durable | Safe, and the report would be true. But the same states would still stop, and the simulator would only skip them. In the third case above, both the old and the new list tolerate the failure. |
| Use every list as soon as it is in the log, as Raft's thesis does | Followers would have to undo lists at each truncation. It is also unsafe beside voters of earlier releases; see below. |
| A candidate uses the list in its log, and a barrier precedes each change | Chosen. [The design](../docs/design/consensus.md#when-a-change-takes-effect) has the safety argument. It adds no sync and no message, and a leader that is not replaced commits as before. |

The barrier costs one more commit for each change of the voter IDs, so two for a replacement.

## Wrong guesses

- "etcd's Raft does not work that way", said the fault check. `ApplyConfChange` accepts a list at any time, and a learner already grants votes.
- "Adjacent majorities intersect, so the list in the log is always safe." A voter that uses its applied list can be two changes behind. After two promotions,
  {B, C} are a majority of three and {A, D, E} one of five. `TestConsecutiveChangesCommitOneLog` commits two entries at one index without the barrier, and
  also if a candidate uses the unmarked change of an earlier release.
- "The replaced ID never votes again." A rolled-back machine revives it. That fact could have saved the barrier within a replacement, but the argument is shorter without it.
- "Only the election needs the new list." The new leader's check for a responsive majority needs it too. And after a removal from four voters and a power loss, a survivor
  that lacks the entry waited for three reachable voters before it voted. It now waits for half, which differs only for an even number.

## Numbers

| Run | 08c27fa | Now |
|---|---|---|
| Simulator, 4206 and 6294 | Failed | Passed |
| Simulator, 10,000 seeds | 2 failed | None failed |
| `TestMajorityOfNewVotersElectsWithoutKnowingOfCommit`, without its later rows for one voter | 25 of 26 cases failed | All passed |
| `TestRandomFaultsDuringMemberChanges`, which is new | 60 of 200 seeds failed | 1,000 passed |
| Its partitions alone, with each start drawing the old or the new rules by a temporary switch | | 600 passed |
| `TestRandomFaults` | | 1,000 passed |

The barrier shifts the timing of the two seeds, so their passing proves little. A build without the barrier, in which a candidate still uses the change, kept
both traces identical through the fatal fault, and then recovered. In each, the learner was elected.

Seven seeded bugs each remove one rule, and a test detects each. The first version of the new random test failed 1 of 100 seeds by its own mistake: it emptied a disk during a replacement
among four voters, which left two.

On real processes, at a load average of about 90 on 32 cores, `member-changes`, `emptied-voter`, `two-emptied-voters`, `two-rolled-back-voters` and `rolling-upgrade` from 08c27fa passed.
`rolling-upgrade` from ca4a3d0 **failed once** and passed once. The failed run broke `freshness` at a site before any voter was upgraded, and later stopped writes for 3.02 s, with a limit of 3 s.
That gap came while two killed voters restarted, under the old release's leader, with no election and no member change. See [below](#the-failed-rolling-upgrade).

## Second review

The safety argument held against the source of `go.etcd.io/raft` v3.7.0. The code broke one of its premises, and had one fault of liveness.

| Fault | Evidence | Fix |
|---|---|---|
| A fetch response carried the source's applied index as its commit index. That trails the durable log between a sync and the next `TakeEffects`. A recipient could hold two promotions without knowing of either commit, and campaign among the voters before both. ca4a3d0 sends the same index. | In `TestFetchConveysCommitOfMemberChanges`, three of five and four of seven voters committed different entries at one index. It needs a source whose disk stalled through two changes, and a request within that window. | Send Raft's commit index. The test cluster now checks the premise in every test of member changes. |
| A voter reported that it could lead only if it reached a majority of the committed list. The survivors of a pending change did not, so all had the first rank, and split the vote with a growing backoff. | 2 of 1,000 random seeds had no leader for about 30 s. In 20 scripted seeds the election took 2.4 to 48 s. | The pending list counts too. All 20 then took 1.8 s and one term, and 1,000 random seeds passed. |

The test cluster had called `TakeEffects` after every input, which `Runner` does not. Half of the seeds with member changes now batch their inputs.

`quorum_safety_test.go` has the suspicions that found nothing: a read at the old leader while two of four voters elect, a snapshot that reaches a candidate, a transfer at the
barrier and at the change, old machine images, vouching and a restore. No rule proved needless.

### Two releases on real processes

A temporary scenario ran three voters of ca4a3d0 and two of the new build under the checked workload, at load averages of 55 to 160. It added, removed and replaced a voter, and emptied one
of each release. It killed the leader after each step. Its four variants gave each release the leadership, and each role of added and removed voter.

All four passed before the two fixes. After them, three passed, and the fourth failed only the script's demand that the leader stay: the leader, of ca4a3d0, heard no majority for a moment.
Its successor, of the new build, finished the rejoin. The checker found no violation in the eight runs.

### The failed rolling upgrade

Only the logs were kept, not the history. Neither failure involves this change: every voter kept the member list of index 1, and the only election was the final transfer.

- **Write gaps.** Three of five voters ran, so each commit needed all three. As the other two started, the leader logged a Raft write of 532 ms, and it logs only one in 5 s. Both starting
  processes, one of each release, needed over 2 s to their first log line, against 0.2 s at the start of the run. So the host was stalled for both releases at that time.
- **Freshness.** A site of the new build had become a leaf for lack of CPU, 2.4 s before it stopped at one index. It stopped as the first of two upgraded sites exited, and stayed there for at least 3.2 s.
  It answered reads within 7 ms meanwhile. The logs do not say whether those two were its feeders.

The suspect was a thread of [low priority](background-priority.md) that holds `applyMutex`, since that site's checkpoint had just taken 7.1 s. An instrumented fleet ran on eight cores,
for 110 s beside 24 busy loops, with the low priority on every other site:

| Sites | Checkpoints beside the loops | Waits of `Apply` for its lock, over 200 ms | Longest `Apply` | Longest pause of the process |
|---|---|---|---|---|
| Nice 10 | Up to 7.5 s | 0 | 683 ms | 535 ms |
| Nice 0 | Up to 1.4 s | 0 | 178 ms | 398 ms |

The priority explains the slow checkpoint, and not the stall. That run broke `freshness` too, at a leaf with the usual priority, while five sites restarted. Its store was idle, and blocks
reached it 4 s late. So on a starved host gossip can deliver to a leaf later than the bound. **Whether ca4a3d0 does better there is open.** Under the same loops it served no read
older than 2.5 s while its sites restarted in pairs, but neither did the new build, and the scenario cannot run the step with five sites on a release without leaves.

## What remains

- A lost disk counts as lost until the promotion of its successor is in a surviving log. A second loss among three voters before then is two of three disks, and no design elects safely there.
  `epilog member list` shows the successor as a voter only after that.
- A change that a leader of an earlier release proposed has the old fault.
- A machine image that holds an abandoned removal from an even number of voters counts the smaller majority. It falls under the documented limit for images, which four voters did not reach before.
