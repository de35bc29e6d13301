# What lies between a bare datagram and the last replica

## Questions

At [496 one-core replicas](full-fleet-cold-start.md) the last one had a p99 of 685 ms, and the tenth-last 225. On one machine a replica with its read load
stays within 25 ms while a real-time process takes 85% of its core, so that machine does not reproduce the tail. It has no tunnel, and its
cores are fast. Three questions therefore need virtual machines whose hypervisor is contended. `small-hosts`, with 71 of them, is the smallest profile that has had such hosts.

1. Where does a late block wait: before the guest's kernel has it, or between the socket and the client?
2. How does the p99 compare with that of the bare-datagram probe, for this build and 40c47cac? Was 23617d2 faster?
3. With a few slow hosts, how long do a cold start of every replica and a publication of 100 MB take?

## Method

One cluster of `small-hosts`, with the reference network and 1M keys except in the cold start. The leader's host had eight cores, and the other voters' two.
The hypervisor took 1% of the median replica host and up to 38% of the worst, so **these hosts were calmer than the 496**, whose median lost 6%. A region had 11 replicas, so no leaf had feeders.

[A patch](experiments/last-replica.patch) on bbc8b1bf records for each block the kernel's time of its last needed packet, and the end of each later step. It also switches
each replica between variants every 3 or 4 s, in an order of its own. A block's **delay** counts from when its host usually has that packet, corrected by the median over all hosts.

## Where a late block waits

Means in ms over [a run](reports/last-replica-trace.txt) of 180 s without faults, with all variants together:

| Blocks, by their delay | Count | Until the kernel has it | In the socket | Verifying | Before apply | Applying | Until the client has it | Steal; idle |
|---|---|---|---|---|---|---|---|---|
| All | 318,292 | 0.7 | 0.4 | 0.3 | 0.2 | 0.6 | 0.3 | 3%; 70% |
| 60 to 100 ms | 286 | 40 | 9 | 3 | 7 | 10 | 5 | 24%; 44% |
| 100 to 200 ms | 68 | 38 | 29 | 7 | 22 | 22 | 10 | 39%; 26% |
| Over 200 ms | 9 | 18 | 71 | 12 | 60 | 51 | 20 | 59%; 8% |

**The latest blocks wait inside the guest, for a core that is full.** The probe misses that wait, because the kernel runs a process that needs almost no CPU at once. In the run's last window it had a p99 of 145 ms, and the last replica 361.
The context switches of the three worst hosts show no idle time while such a block waits, and Epilog's threads other than the read loop have 28 to 32% of the core.
No step waits for a lock or the disk: the log's write is a fifth of applying or less. Their profile, in percent of the samples around a late block:

| Read load: the benchmark; the read loop | Tunnel and kernel workers | Receiving | Applying | Go's scheduler | HTTP, timers and the rest | The kernel's page sampling | Maintenance |
|---|---|---|---|---|---|---|---|
| 24; 11 | 27 | 8 | 7 | 5 | 9 | 7 | 3 |

Nothing in the live path is large. The reads and their client are a third, and they keep it, because every runnable thread gets an equal share.

**Wrong guesses.** In that run, applying on the receiving goroutine, `GOMAXPROCS=2`, and stopping all sorting, scrubbing and checkpoints each left the p99 of the wait inside the guest at 30 ms or more, on the ten worst hosts.
The default timer slack raised it to 49 ms. A collection takes 5 ms of CPU every 8 s. Pulls completed 3% of the blocks that were over 100 ms late. Only reads mattered: 21 ms without them.

## Options

Three contended hosts give too few episodes. So in two more runs, 24 hosts lost 72 to 80% of their core for 1.2 or 1.5 s in every 4 s. Cells are over those hosts, in ms.

| Variant | [Run 1](reports/last-replica-priorities.txt): delay p99 | Over 100 ms | Read p99 | [Run 2](reports/last-replica-yields.txt): delay p99 | Over 100 ms | Read p99 |
|---|---|---|---|---|---|---|
| Unchanged | 375 | 4.9% | 527 | 205 | 2.5% | 208 |
| No reads | 256 | 2.3% | | | | |
| The read loop has nice 10 | 146 | 1.7% | 657 | 127 | 1.3% | 421 |
| The process has nine times the weight | 184 | 2.4% | 747 | | | |
| Both | 140 | 1.8% | 651 | | | |
| The loop sleeps while a verified block is 3 ms old | 167 | 1.9% | 563 | | | |
| It yields up to 16 times, once the live path has taken 3 ms | | | | 97 | 1.0% | 233 |
| **That, from 10 ms** | | | | **97** | **0.9%** | **305** |
| That, up to 96 times | | | | 119 | 1.3% | 337 |

The p99 rests on a few episodes of the slowest hosts, so only the difference from "unchanged" counts. By each host's own p97, nice 10 was better on 23 of 24 hosts in run 1, and the chosen row on 17 of 23 in run 2.
No variant changed the other 42 hosts.

Run 2 **failed**: the benchmark killed one server. A `steal` fault's thread ended with the fault, and the kernel then sent the parent-death signal to the server that this thread had started. 0e579fff fixes that.

## Decisions

**The read loop yields while the live path is overdue.** This reverses [an earlier decision](live-path.md#decisions), whose windows differed more than its variants.

- A nice value cannot be taken back without privileges. It would also put reads behind every other process of a host without scheduler groups, and level with checkpoints.
- A sleep would make reads wait for a slow disk. A yield returns at once if the applier is blocked, or on another core.
- A higher weight needs privileges, and moved most of the delay to the client. Checkpoints and downloads would have that weight too.
- The threshold is 10 ms, not 3, so that the larger blocks of a burst on a healthy host do not count. These runs cannot tell the two apart.

**The cost is read latency on a full core:** a p99 of 305 ms instead of 208 on those hosts. Reads on goroutines, which are those of HTTP and etcd, do not yield. A follower marks no work as urgent.
On one machine, with two one-core replicas, 0e579fff and 02f63436 ran alternately three times. The read p99 in ms may have risen by up to 1 ms in the burst, and shows no cost otherwise:

| | Rated load: before; after | Burst of small changes | Rule sets |
|---|---|---|---|
| Alone | 1.5, 1.3, 1.3; 1.5, 1.3, 1.5 | 1.7, 1.3, 1.1; 1.5, 1.9, 2.2 | 1.6, 1.5, 1.9; 1.7, 1.9, 1.9 |
| Beside a busy loop | 2.7, 2.1, 1.5; 2.2, 2.2, 2.1 | 3.8, 2.7, 1.7; 2.7, 2.7, 1.7 | 4.5, 4.5, 6.3; 4.9, 5.8, 3.4 |

**That check missed a long overload.** During a publication on the real hosts the log was overdue for 13 s, and reads fell up to 5.4 s behind, with no gain for the log.
So the yields now take at most 400 ms plus an eighth of the time (08bcd6b8). [The publications](#cold-start-and-publication) show both. The table of options is from before that bound.

**A leaf with spare CPU waits at most 25 ms, or a round trip, for its second feeder.** It used to wait as long as its blocks usually took, and a starved feeder's late shards raised that to 100 ms or more.
This is from the simulator only. Longest latency in ms, as the median of 12 seeds with 30 replicas:

| | No fault | A feeder pauses for 30 to 110 ms in every 150 | A feeder has an eighth of its speed | A leaf has that speed |
|---|---|---|---|---|
| Before | 65 | 138 | 163 | 159 |
| After | 64 | 115 | 119 | 157 |

In the second column pulls then complete 2.0% of the group's blocks instead of 0.7%. In the test's setting, over 20 seeds, the median fell from 152 to 100 ms, and the maximum from 190 to 111.
A limit for every replica was about as good there. It was not taken, because on a full core the missing shards wait in the host itself, and a pull adds to that queue.

`feeder-loss` and `pausing-leaf` passed on 13 cores. On five shared cores both timed out in their set-up, which needs idle cores, and `busy-core` passed once and timed out there once.

## The comparison

All runs passed, and are in the order in which they ran. Each has a steady window with random kills, of 90 s in the first three and 60 s afterwards. In the steal window of 40 s, 24 hosts lose 72 or 75% of their core
in the episodes above. Times are in ms, and the limit is the probe's p99. "Yield" is 9f06f7f2, and in its third run 6ac60979 with the leaf's limit.

| Build | Steady: p50; p99 | Limit | Steal: p50; p99 | From the acknowledgement, p99 | Limit | Read p99 |
|---|---|---|---|---|---|---|
| [2592fb64](reports/last-replica-2592fb64.txt) | 175; 272 | 138 | | | | |
| [23617d2](reports/last-replica-23617d2.txt) | 183; 230 | No probe | | | | |
| [40c47cac](reports/last-replica-40c47cac-0.txt) | 174; 220 | 132 | | | | |
| [Yield](reports/last-replica-yield-1.txt) | 160; 196 | 130 | 176; 473 | 398 | 141 | 185 |
| [40c47cac](reports/last-replica-40c47cac-1.txt) | 174; 1,385 * | 131 | 180; 604 | 529 | 142 | 143 |
| [Yield](reports/last-replica-yield-2.txt) | 163; 195 | 128 | 181; 385 | 302 | 142 | 120 |
| [40c47cac](reports/last-replica-40c47cac-2.txt) | 157; 192 | 129 | 181; 611 | 545 | 144 | 101 |
| [Yield](reports/last-replica-yield-3.txt) | 166; 623 * | 156 | 172; 704 | 550 | 135 | 101 |
| [40c47cac](reports/last-replica-40c47cac-3.txt) | 159; 250 | 128 | 177; 810 | 730 | 141 | 120 |
| [With the bound](reports/last-replica-budget.txt) | | | 203; 677 * | 406 | 142 | 93 |

\* Late commits set this p99: the leader's host, which also runs the writer, lost 35 to 61% of its cores. The first window of the traced run had 847 ms for the same reason. The probe does not measure that.

- **Without such a stall, the steady p99 is 1.5 to 2.0 times the limit, in every build that had the probe.** These hosts were too calm to tell the builds apart.
- **With starved hosts the newer build was better in each pair,** by 13 to 37%. It also has other savings of CPU, so only the table of options shows the yield's own gain. With the bound there is one run.
- **23617d2 is not better code.** Its p99 lies between those of its two neighbors, its tenth-last replica's is within 7 ms of theirs, and it takes the same 0.099 cores as 2592fb64. That is one run, without feeders. It points to calmer hosts as the cause of its 353 ms.

## Cold start and publication

One run each. In the cold start, all 67 replicas lose their 3 GB, and four hosts lose 50, 55, 60 and 66% of their core throughout.

| Build | Current after: median | Those four | Voters' copies | Verdict |
|---|---|---|---|---|
| [2592fb64](reports/last-replica-cold-start-before.txt) | 93 s | 121, 105, 125 and 258 s | 1.55 | **Failed:** the benchmark killed a server at the end of its `steal` fault, as above |
| [046d70bc](reports/last-replica-cold-start-after.txt), with the leaf's limit | 84 s | 104, 106, 145 and 200 s | 1.60 | Passed |

In the publication of 100 MB, three hosts lose 66% of their core, and three others after each 12 s. All runs passed. The latencies are in ms, over a window of 72 s.

| Build | `apply --wait` | Publish to fleet: p50; p99 | Tenth-last p99 | Reads: p99; p99.9; maximum |
|---|---|---|---|---|
| [2592fb64](reports/last-replica-publication-before.txt) | 18.5 s | 182; 761 | 283 | 15; 143; 371 |
| [An early version of the prefetch at each site's pace](reports/last-replica-publication-prefetch.txt) | 14.8 s | 179; 643 | 204 | 12; 101; 371 |
| [6ac60979](reports/last-replica-publication-yield.txt), with that and unbounded yields | 14.1 s | 178; 653 | 210 | 78; **3,846; 5,439** |
| [With the bound](reports/last-replica-publication-budget.txt) | 15.4 s | 180; 943 | 254 | 25; 156; 371 |

One starved host set nearly all of the p99 in each run. The last is the worst, and one run cannot say why; its commits' p99 was also 202 ms instead of 107.

## What stands in the way

**On a host that keeps a quarter of its core, the p99 is 2.7 to 5.2 times the limit, not 2.** The probe needs 0.004 cores, and never queues. A replica's live path and its share of the tunnel need about half of the 30% that a whole host uses,
and more on a slow one. Without any reads, the delay on the starved hosts still had a p99 of 256 ms in run 1. What remains is that CPU, and no part of Epilog's live path exceeds a twelfth of the host's work.
The leaf's limit and the yields were not measured with feeders on real hosts.
