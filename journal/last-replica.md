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

**A leaf with spare CPU waits at most 25 ms, or a round trip, for its second feeder.** It used to wait as long as its blocks usually took, and a starved feeder's late shards raised that to 100 ms or more.
This is from the simulator only. Longest latency in ms, as the median of 12 seeds with 30 replicas:

| | No fault | A feeder pauses for 30 to 110 ms in every 150 | A feeder has an eighth of its speed | A leaf has that speed |
|---|---|---|---|---|
| Before | 65 | 138 | 163 | 159 |
| After | 64 | 115 | 119 | 157 |

In the second column pulls then complete 2.0% of the group's blocks instead of 0.7%. In the test's setting, over 20 seeds, the median fell from 152 to 100 ms, and the maximum from 190 to 111.
A limit for every replica was about as good there. It was not taken, because on a full core the missing shards wait in the host itself, and a pull adds to that queue.
