# Catch-up: a receiver that does nothing else

## Problem

In the full fleet, 300 emptied replicas needed 181 s at the median, and five slow hosts were not done after 317 s. A receiver took in
1,129 MB and sent 541 MB. Slow hosts received nothing for 20 s at a time. After 6 s of heavy loss, a download that takes 1 s was 4% done
40 s later. A healthy replica that served a download had its live log up to 660 ms late.

## One-core hosts

The small-hosts fleet with a shortened scenario: 4M keys, 30 s of load, then the 22 replicas of japan and singapore are emptied. The
snapshot is 683 MB, smaller than an aged store's. Later the same 22 are stopped for 20 s. One run per row, on the same hosts; every run passed
the history checker. Rows are cumulative, and gossip changed between them too, so they show each change's gain only roughly.

| Build | Emptied: median; last, s | Others' p99; steady p99, ms | Read p99, ms | 20 s away: median; last, s |
|---|---|---|---|---|
| ca4a3d0 | 102; 172 | 244; 185 | 9.7 | 6.2; 20.6* |
| No estimate of the link, a window of 32 MiB, busy sources last. 70 s of load first | 92; 196* | 234; 186 | 11.6 | 6.1; 35* |
| Slow hosts take the live log as [leaves](leaves.md) | 82; 129 | 200; 200 | 6.9 | 6.4; 8.7 |
| Not kept: that, with a backlog of 3 s, bursts of 20 ms and a delay target of 28 ms | 81; 113 | 202; 190 | 7.5 | 6.4; 9.0 |
| Gossip paused until the last 32 MiB, a backlog of 3 s, sources reach their reserve | 83; 91 | 240; 187 | 9.7 | 6.6; 9.9 |
| Not kept: that, with those bursts and that target. Kept: the first requests are spread | 72; 100 | 283; 194 | 8.2 | 5.5; 6.8 |
| **Gossip paused until the last chunk, a reserve of 0.35; 21 receivers** | **72; 85** | **228; 222** | **6.3** | 6.6; 8.6 |

\* The last ones were still downloading when they were stopped for 20 s, which their times include.

The last row has [a report](reports/catch-up-one-core-rejoin.txt) and [a scenario](reports/catch-up-one-core-rejoin.yaml). Two more runs, on other hosts, both passed:

| Run | Current after: median; last | Others' p99 | Read p99 |
|---|---|---|---|
| The whole small-hosts profile with the final build: 22 emptied | 81; 107 s | 238 ms, against 246 in the steady window | 8.2 ms |
| In that run, nine single replicas after 20 s | 3.0; 4.2 s | | |
| [Forty real minutes](reports/catch-up-forty-minutes.txt) with ten minutes of log, on 29 hosts: twelve replicas and a voter, about 350 MB each. The build resumed gossip early and had a reserve of 0.3 | 52; 70 s | 193 ms | 6.3 ms |

The 300 of the full profile are not part of this entry.

## On one machine

18 replicas, of which six return empty. The load average was 100-260 from other work, so sources offered little. One run each; all passed the history checker.

| Case | Fetched | Last current after |
|---|---|---|
| 2M keys, while the leader and the busy sources are killed | 355 MB | 31 s |
| 600,000 incompressible values, 1,000 changes/s | 473 MB | 30 s |
| 2M keys; two receivers are stopped for 40% of the first 40 s | 360 MB | Those two: 44 and 50 s. The other four: 47-51 s |

## What each change was for

**No estimate of the link.** The receiver used to lower an estimate whenever the live log was late, and raised it with each delivery. Loss or a
full core lowered it as well as a narrow link did, and a low estimate allows few deliveries. Now lateness only pauses the download and restarts
its windows, and is ignored while the link delivers four times the live log. That removed the estimate and its six constants, and added three.

**Gossip pauses during a snapshot.** A slow receiver relayed 0.8 MB/s. The same log costs about 3% of a core in bulk. This mostly helps the
slowest: the spread between the median and the last fell from 47 s to 8-13 s.

We first resumed gossip 32 MiB before the end, to have it ready. The last 30 MB then took 10-20 s at most receivers. The likely cause is that the
start of gossip fills the core for a moment, and every source reads that as congestion. So gossip resumes with the last chunk.

**The transport recovers sooner.** That showed a second fault. After congestion the controller waits six round trips before it probes, and the queue had
inflated those. It now uses the least round trip. Eight sources in virtual time, with 2 s in which a link of 100 Mbit/s is narrower:

| Seconds until half of the link is used again | 20 ms | 200 ms |
|---|---|---|
| Narrowed to 20 Mbit/s | 2, now 0 | 5, now 3 |
| Narrowed to 3 Mbit/s | 4, now 2 | 6, now 4 |

Over the 42 emulated cases of [transport-bulk](transport-bulk.md), the mean utilization stayed at 92% and the mean live p99 went from 22.9 to 23.7 ms.

**Sources were the limit, not the window.** With 32 MiB, receivers were still 20-35% idle, and sources 45% against a reserve of 30%. The rate was
what had been sent plus the surplus, and late timers waste part of any rate, so it settled early. A rate now stays if four fifths of it were
used. At a reserve of 0.3 that raised the others' p99 to 1.3-1.5 times the steady one, so the reserve is 0.35. A source whose core fills drops to its
minimum in one sample, and one at its minimum is asked only if no other of its tier can help.

**The first source to answer got every request.** A source with a large offer took all 18 pieces of a 20 s gap, and needed 4 s for them. A source now
gets a megabyte more than it has delivered. In the flow model, 90 s away fell from 1.49 to 1.14 times the floor.

**Gossip joined 10 s behind.** Once blocks were longer, a 20 s gap was within gossip's reach for repairs. It pulled the peers' oldest blocks and
joined there, which is the last row's 6.6 s. It now pulls nothing if the next block has expired. On one machine, after 13 s away: 2.9 s at the median
and 3.2 at most before, 2.5 and 2.7 after.

## Roofline of a receiver

A slow host in the last run, at about 10 MB/s, from `perf` over the whole host. The floors come from [packet-size](packet-size.md),
[catch-up-one-core](catch-up-one-core.md) and [catch-up-spare-capacity](catch-up-spare-capacity.md), on faster processors.

| ms per MB, about | Measured | Floor |
|---|---|---|
| The hosts' tunnel | 46 | 37 |
| Receiving and decrypting | 8.6 | 0.6 |
| Acknowledgements and polls | 3.7 | |
| Go's scheduler | 6 | |
| Writing, mostly the first touch of each page | 6.5 | 4.2 |
| SHA-256 | 2.2 | 0.7 |
| Joining a response's fragments | 0.7 | 0 |
| Gossip | 0.2; it was 4-5 | |
| Sum | 74, or about 190 cycles a byte at 2.6 GHz | 43 |

The host was 13% idle, and the load generator took 7%. At the floor, 683 MB would take 29 s. What Epilog could still save is wake-ups, which are most of rows
two to four: at best a fifth of the sum.

## Rejected

| Option | Why |
|---|---|
| Compressing chunks on the wire | zstd at level 1 saves 3.3% of a base chunk and LZ4 1%, since the values are compressed already. |
| Bursts of 20 ms and a delay target of 28 ms | The median gained 1 s in one pair of runs and 11 s in the other, which also had another change; the last receiver gained nothing consistent. With bursts of 20 ms, a 10 Mbit/s link with a 4 ms buffer carried 26% of its rate, and with a deep buffer the live p99 rose to 70-190 ms. Bursts of 10 ms still failed the first case. |
| Fewer acknowledgements | I expected one for every few packets. Emulated with a stalling receiver, there is one for 23-27. |
| One reserve for every source | Behind a 200 Mbit/s link into the region, the flow model took 1.30 times as long as always serving. A receiver keeps 0.25: 1.22 times. |

## Beside TCP

`experiments/yield` with the final controller, one run each; percent of a 50 Mbit/s link.

| TCP | Bulk sources | TCP | Bulk | Bulk, 2-7 s after TCP ends |
|---|---|---|---|---|
| CUBIC, 1 flow; 4 flows after bulk has started | 1 | 95 | 1-2 | 92-94 |
| BBR, 1 flow | 1 | 92 | 2 | 92 |
| CUBIC, 4 flows | 8 | 82 | 14 | 89 |
| The same | 8 at 220 ms | 85 | 10 | 49 |

## Flow model

It now models differences, so outages of 3, 8 and 40 minutes have tests. The 3-minute case had failed because the model sent whole chunks. It does not
model the pause of gossip. With 300 of 900 replicas, one seed; the time of the last receiver:

| Receivers serve each other | Open links | 1 Gbit/s into a region | 200 Mbit/s |
|---|---|---|---|
| Never | 167 s | 1,050 s | not run |
| Always | 161 s | 221 s | 324 s |
| **With spare CPU** | **144 s** | **269 s** | **390 s** |

All are slower than in [the previous entry](catch-up-spare-capacity.md), where the default took 131, 201 and 285 s: sources and receivers keep more CPU in reserve.
At that size, the case with corrupt and slow sources fails its limit for the voters' share, with 2.06% against 2%.

## A narrow link

`TestCatchUpEndsOnLinkWithQuarterToSpare` failed 2 of 12 runs at ca4a3d0. In every failure that we traced, the first transfers overloaded the link while gossip was
still repairing. Gossip then filled the link by itself, made almost no progress, and jumped, which added 10 s of log.

| Variant | Failures |
|---|---|
| No wait before the first transfer | 16 of 20 |
| Wait until one block that a source has arrives | 1 of 40 |
| That, starting with one transfer until the link shows spare room | 10 of 60 |
| That wait, with lateness noticed after 0.5 s and polls at random times | 1 of 60 |
| That wait, once gossip joined at the peers' head and so was still unsettled | 26 of 80 |
| **Wait until a block arrives within 250 ms** | **0 of 72** |

A node that has just started waits no longer than it has run, because the wait would cost every restart on a good link.

**Real processes do worse.** One voter and three replicas, 4.9 Mbit/s of incompressible log, which gossip delivers with 6.1 Mbit/s, and a queue of 200 ms, on a busy machine:

| Seconds until current | A quarter to spare | Half to spare |
|---|---|---|
| Cut off for 10 s | 45, 46 | not run |
| Stopped for 10 s | 76, 87, 96, 100, 164; one not within 200 | 32, 37, 38 |
| Emptied, about 50 MB of chunks | Three not within 420-500 | 228, 283 |
| The same, with gossip paused for as long as the missing data shrinks | 369; one still replaying at 500 | not run |

At ca4a3d0, one of three restarts with a quarter to spare had ended after 50 s, and none of three now. So the manual asks for half. The last row's change was in
`experiments/longer-gossip-pause.patch`; two runs did not justify it. It was [taken later](bugs/catch-up/catch-up-never-ends.md).

## Not solved

- A link with only a quarter to spare. Gossip that is a few seconds behind on a full link recovers slowly or not at all, and a download's start can put it there.
- Of the replicas that restart together, some first jump to a neighbor's old head, and join the live log 0.6 s later.
- A replica polls its sources only once gossip has found the gap. Polling at the start would save about three round trips.
- Hosts that lose 40% of their core were emulated only by stopping the process, on a machine where the sources were the limit.
