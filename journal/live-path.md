# Where a commit's time and a replica's core go on one-core hosts

## Question

On 71 virtual machines the steady p50 was 198 ms and the p99 324, against a floor of 125. Which part of that is the block interval, the leaves' hop, and the wait of
one slow host for its core? One machine cannot answer: its cores are fast, no hypervisor contends for them, and a packet costs a fifth as much.

## Method

Two clusters of `small-hosts`, with 1M keys. Hosts differ more than builds do, so [a patch](experiments/live-path.patch) on dc3e306a switched the whole fleet between variants from one
window to the next, and traced when each block was verified and applied. **Both clusters were contended:** the hypervisor took 7 to 8% of the mean replica host, and 40% of the worst.

| | Windows | Leader's host | Verdict |
|---|---|---|---|
| [Run 1](reports/live-path-variants.txt) | 18 of 16 s | 4 cores, which were 70% busy. That is too few | Passed |
| 2d8a7d4, next on those hosts | 5 of 16 s | The same | Failed: my script started one host during its preload, so it has no record |
| [Run 2](reports/live-path-priorities.txt) | 49 of 9 s, in random order. In each, 12 hosts lost 65% of their core for 2 s | 8 cores | Passed |

2d8a7d4 had a p50 of 189 to 206 ms and a p99 of 255, 268, 340, 503 and 434, at 0.106 cores.

## The time, before the changes

Means of the four unchanged windows of run 1, in ms. The floor counts the round trips alone.

| Served by: typical (slowest 1%) | Half | 90% | The last | Floor of each |
|---|---|---|---|---|
| 5 voters | 89 (164) | 104 (186) | 104 (186) | 50; 60; 60 |
| 67 replicas | 140 (219) | 188 (279) | 213 (436) | 70; 125; 125 |

| Part | All commits | Slowest 1% |
|---|---|---|
| Inside the load generator | 1 | 4 |
| Waiting for the block to close | 21 | 30 |
| Round trips | 125 | 125 |
| Voters: computing, syncs and loss. It is 10 in run 2, and 5 on idle cores | 19 | 39 |
| Spread to 90%: the relay's hop of 10, the feeder's of 10, and the hosts | 26 | 34 |
| From 90% to the last | 35 | **230** |

The last replica of the slowest 1% was waiting for its hypervisor in half of the cases, and had a busy core in a quarter. In the other quarter the commit itself was late.
None waited for a disk, a peer or a lost packet. The traces show a host that runs for a few milliseconds at a time, or not at all for up to 800 ms, and then clears its backlog in 50 ms.

## The core

Percent of a replica's host in those windows: Epilog 10.5, of which 3.0 in the kernel; the benchmark 7.1; the tunnel and the kernel's threads 9.2; the hypervisor 7.3; disk 0.0; idle 66.
Some task waited on the run queue for a quarter of the time. Epilog's part, from `perf` on nine hosts:

| Percent of a core | 40 ms blocks | 20 ms blocks | Largest items at 40 ms |
|---|---|---|---|
| 6,700 reads/s | 3.5 | 3.6 | Cache and TLB misses of lookups 1.6, system calls 0.6, decoding values 0.5, asking whether a miss is a Redis set 0.3 |
| Receiving and relaying | 2.5 | 3.6 | System calls 0.7, signatures 0.4, assembly 0.2, decryption 0.1 |
| Applying | 1.6 | 1.9 | Decompression 0.6, the log's write 0.3, the index 0.3 |
| Go's scheduler and monitor thread | 0.9 | 1.3 | |
| HTTP: the benchmark's watch and checks | 0.7 | 1.0 | |
| Timers, maintenance and the collector | 0.8 | 0.7 | |
| A checkpoint a minute, averaged | 1.9 | 1.9 | Encoding values with the store's table is a third |

A value is decompressed once when it is applied, and encoded once at the next checkpoint. Together that is 1.2 points. Roles changed 79 times in six minutes, which costs nothing measurable.

## Options

Run 2, seven windows each. The p99 columns are the median and the range of the windows. "Others" omits the 12 hosts with the fault.

| Variant | Others: p50; p99 | Tenth-last p99 | Delay of the 12 during the fault, p99 | Cores | Read p99 |
|---|---|---|---|---|---|
| Unchanged: feeders, and blocks of 40 ms | 205; 343 (252-451) | 243 | 97 | 0.120 | 18 |
| **Leaves subscribe to the relays, which forward in batches** | 194; 328 (248-431) | 223 | 118 | 0.116 | 23 |
| That, with blocks of 20 ms | 182; 332 (255-561) | 202 | 245 | 0.133 | 36 |
| And the read loop waits while a block is applied | 179; 379 (289-443) | 203 | 125 | 0.132 | 42 |
| Or the receiving goroutine applies the block | 182; 344 (269-439) | 214 | 287 | 0.140 | 36 |
| Or the read loop has nice 10 | 176; 330 (222-406) | 189 | 146 | 0.138 | 46 |
| Or both of the last two | 182; 289 (245-642) | 212 | 181 | 0.130 | 60 |

Run 1 agrees. Its p50 was 213 ms unchanged, 203 without feeders and 187 with short blocks too. Batches alone fell on checkpoints both times, which says nothing. `SCHED_BATCH` for all threads, and
`GOMAXPROCS=2`, changed nothing in two windows and in one.

**A wrong guess:** a third of the last replica's delay passes between verifying a block and applying it, so I expected the handoff to another thread to be the cause. Without the handoff, the same
delay moved in front of the verification. The host needs several slices of its hypervisor for one block, whichever thread runs in them.

## Decisions

**A group of up to 12 has no feeders.** That gains 11 ms at the median and 20 at the tenth-last replica's p99, at no cost in CPU. Such a group has about six relays, and each forwards its two or three
shards of a block together. Forwarding once for each read of the socket keeps them together. The two were measured only as one change. In simulation, the p99 of an incompressible burst on 66 slow hosts fell from 2.3 to 1.6 s.

In a group of 50, a leaf would get single packets from 25 relays, which [collapsed a host that lost its core](leaves.md). So **the full fleet gains nothing from this.** Sizes between 12 and 50 were not measured.

I also simulated 11 replicas that all pause half of the time, while five of the seven relays restart every 4 s. The highest staleness bound had a median of 2.1 s over 96 seeds, against 2.3 with feeders.
Its maximum was 3.09 s, against 2.99, so at that load neither design had a margin.

`TestLeavesStayFreshWhileStarvedRelaysRestart` then broke the promise on 2 of 192 seeds. On seed 21 a leaf had new parents for half a second without filling its gap, and then paused again. A pull between two hosts
that pause completes only while both run. So in a group without feeders, a host that has just paused repeats a pull at a voter. Larger groups do not, because their load on the voters is unmeasured.

| A host that pauses pulls from a voter | Seeds | Median | Maximum |
|---|---|---|---|
| Only if it is the nearest holder | 192 | 2.0 to 2.1 s | 3.12 s |
| While it has no push | 40 | 2.01 s | 2.82 s |
| From the third attempt | 40 | 1.98 s | 2.82 s |
| From the second attempt (chosen) | 192 | 1.85 s | 2.70 s |

**Blocks grow from 20 to 40 ms as the least spare CPU falls from 0.5 to 0.3 cores,** and no longer from 0.7 to 0.4. Short blocks gain 12 ms at the median and 20 at the tenth-last replica. Where a host is contended they gain
nothing at p99, double the delay of a host that loses its core, and cost 0.017 cores. The uncontended hosts had 0.6 to 0.76 cores spare, and the worst ones 0.3. The old range gave even a healthy fleet 27 ms or more.
So a healthy fleet now pays those 0.017 cores for its latency, and a contended one is as before.

**Reads keep their priority.** Nice 10 was the best variant for the log, by less than the windows differ, and it lengthens reads on exactly the hosts where they are slowest.

## Fault scenarios

`feeder-loss`, `heavy-loss` and `narrow-link-staging` passed. **`lossy-narrow-link-flood` failed once,** with a staleness of 3.14 s during its large transaction. It shared eight cores with `feeder-loss` and
its busy loops, the emulator delivered 23% of the packets late, and at that moment the leader gave up its term because of its links. Its three replicas subscribe to the voters, so it has no leaves.
Three seeds then ran on a later commit, with and without these changes at the same time. All six passed, and that step stayed within 1.3, 2.0 and 1.1 s, against 1.3, 1.5 and 1.5.
The overloaded emulator is the likely cause, which these runs do not prove.

## What stands in the way

- **A p99 of 250 ms, on contended hosts.** The tenth-last replica meets it with 27 to 48 ms to spare. The last one adds 230 ms, and no variant changed that by more than the noise. Epilog's live path is 5 of the 27 points that such a host
  has to schedule, and the tunnel, the benchmark and the reads are most of the rest.
- **0.10 cores.** The profile has no item above 0.6 points that could be removed, apart from the lookups' cache misses. Reaching it needs a sixth less in every row.

## Two increases since 2d8a7d4

With three voters and two replicas at the rated load, after 40 s, 188dd0f6 against 2d8a7d4:

- **A replica had 5 MiB more.** Two of them are in the changes that await a checkpoint. The parser of the command line also kept the flags of every command for as long as a server ran. Releasing them lowered a node's live heap
  by 1.0 MB and the collector's goal by 2.4. The [11 MiB](link-rate.md) of a longer run with 60 replicas were not reproduced.
- **A voter received 8% more bytes,** 1.79 for each log byte instead of 1.66, with only two replicas. So it is traffic between voters. It fits 84dc974b, which lowered the failure probability of Raft's
  parity from 10⁻³ or 10⁻⁴ to 10⁻⁵ on purpose; I did not revert that commit to confirm it.

## The comparison

**Question:** with the full data on `small-hosts`, is the steady p99 at most 250 ms and 15% below that of 2d8a7d4, and what does a replica's core cost?
Only real one-core hosts can answer, for the reasons above. Both builds run alternately on the same 71 virtual machines, three times each.

The leader's host had eight cores, and the other voters' two. Each run starts from a new preload, warms up for 20 s, and has one steady window of 110 s in which nine replicas are killed for 20 s each.
Both builds get the same seed, so the same writes and kills, and each runs under its own `epilog-bench`:

    epilog-bench plan --hosts hosts.csv --plan plan --profile small-hosts --scenario steady:110s --log-retention 4m --startup-time 20s --seed 50270110

**All six runs passed,** with no wrong answer and no commit later than 3 s. They are in the order in which they ran. Times are in ms.

| Run | p50 | p99 | Tenth-last: p50; p99 | Commits later than 1 s | Read p99 | Cores | Steal of replica hosts: median (maximum) | Down for 20 s, median |
|---|---|---|---|---|---|---|---|---|
| [2d8a7d4](reports/small-hosts-2d8a7d4-steady-1.txt) | 200 | 638 | 174; 257 | 0 | 16 | 0.116 | 5.7% (39%) | 2,495 |
| [fd0411d3](reports/small-hosts-fd0411d3-steady-1.txt) | 188 | 372 | 174; 268 | 0 | 13 | 0.112 | 6.9% (41%) | 2,346 |
| [2d8a7d4](reports/small-hosts-2d8a7d4-steady-2.txt) | 200 | 388 | 176; 266 | 0 | 12 | 0.111 | 4.1% (41%) | 2,444 |
| [fd0411d3](reports/small-hosts-fd0411d3-steady-2.txt) | 200 | 1,230 | 174; 245 | 3,407 | 30 | 0.107 | 5.2% (43%) | 2,510 |
| [2d8a7d4](reports/small-hosts-2d8a7d4-steady-3.txt) | 217 | 841 | 182; 237 | 238 | 28 | 0.111 | 9.1% (52%) | 2,391 |
| [fd0411d3](reports/small-hosts-fd0411d3-steady-3.txt) | 208 | 696 | 181; 361 | 0 | 33 | 0.110 | 6.3% (54%) | 2,493 |
| Median of 2d8a7d4 | 200 | 638 | 176; 257 | | 16 | 0.111 | | 2,444 |
| Median of fd0411d3 | 200 | 696 | 174; 268 | | 30 | 0.110 | | 2,493 |

**The answer is no: the p99 is neither 250 ms nor lower, and a replica costs 0.11 cores in both builds.** These runs show no difference in latency between the builds. One build's p99 varies by a factor of two to three,
so three runs could not have resolved 15%, in either direction. The worst window, and the worst one of the tenth-last replica, are both fd0411d3's.

- **The hypervisor set the tail.** In fd0411d3's three windows, the report attributes all but 3 of the 6,531 slowest commits to it. In the worst window two hosts, which lost 25% and 34% of their core, were last for all of them.
  The voters' hosts lost 10 to 19% at the median. Calm hosts remain unmeasured.
- **The gain of the decisions above does not show.** The prototype gained 11 ms at the median without feeders. Here the medians are equal, and the tenth-last replica's p50 is within 2 ms in each pair.
  Blocks stayed at 40 ms (a mean wait of 19 to 20 ms), as they do whenever one host is short of CPU, so the shorter blocks had no part in this.
- **Two costs are the same in every pair.** A replica has 13 to 22 MiB more anonymous memory (279 to 287, against 265 to 266). A voter receives 6% more bytes and 12 to 15% more packets.
- fd0411d3 still has [the faster check of signatures](follower-cpu.md) that 30911e70 removed. All signatures take 0.004 cores in the profile above.

### Bursts, catch-up and publications

[A seventh run](reports/small-hosts-fd0411d3-bursts.txt), of fd0411d3 alone, followed on the same hosts. It has the windows of the scenario `small-hosts` without `steady` and `checkpoint`, and then six `publish` operations.

**It failed, and its report says VOID.** The first publication of 100 MB took 61 s, so the plan ended during the second, and the benchmark killed that command after 43 s. The final check still expected its values,
a fault that f0f823ea has corrected, and so it lists all 72 nodes as wrong. With the previous publication as the expected one, all 72 have the expected digest, no answer is wrong, and the verdict is FAILED.
No commit was later than 1 s.

| Window | Accepted | p50; p99, ms | Tenth-last p99 | Cores | Steal: median (maximum) | Result |
|---|---|---|---|---|---|---|
| Rated load, before the first checkpoint, 30 s | All | 193; 437 | 244 | 0.097 | 4.0% (53%) | |
| 30,000 small changes/s, 30 s | **61%** | 208; 665 | 222 | 0.135 | 6.0% (53%) | |
| After it, 15 s | All | 190; 363 | 203 | 0.124 | 2.3% (56%) | |
| Two 7 MB transactions of the writer, 20 s | All | 202; 635 | 248 | 0.140 | 7.8% (55%) | 3.7 and 4.1 s |
| 22 replicas are emptied, 10 s | All | 197; 598 | 215 | 0.101 | 7.5% (61%) | |
| They return, 180 s | All | 194; 471 | 252 | 0.138 | 8.5% (52%) | Median 66 s, the last 81 s |
| `apply --wait` of 7 MB of new keys, 6 s | All | 218; 388 | 312 | 0.110 | 2.3% (56%) | 3.9 s |
| Three that replace them, 18 s | All | 228; 420 | 323 | 0.146 | 5.4% (56%) | 4.0, 4.5 and 4.2 s |
| 100 MB, nearly all new keys, 45 s | All | 219; 582 | 457 | 0.133 | 4.8% (52%) | 61 s |
| The rest of that, and one that replaces them, 50 s | All | 245; 732 | 408 | 0.165 | 5.5% (54%) | Killed after 43 s, when it had reported 15 MB of 106 as sent |

The burst is worse than that of [a62e4da](reports/small-hosts-a62e4da.txt), which accepted all of it at a p99 of 267 ms, on hosts that lost at most 19%. The publications are far from their targets of 1.8 and 15 s,
and 100 MB took longer than [on 33 such hosts](bodies.md#one-core-hosts). Admission follows the slowest site, and in every window some host lost over half of its core. That is the likely cause of both,
but 2d8a7d4 did not run these windows here, so **a regression is not excluded.**
