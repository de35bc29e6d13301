# What a saturated host can still gain

## Problem

[The full run](full-fleet-third-run.md) had a steady p99 of 353 ms, and its tenth-last replica 208. This entry asks what lies between them, and whether
scheduling or a smaller log can remove it. **Neither does, and no speed change was kept.** The search found one fault, in the last section.

## The full run's tail, taken apart

Its steady window had 1,232 episodes in which a replica was later than 270 ms. Each row caps one kind at that value. The sample has one commit in 10 ms, and its own p99 is 347.

| Episodes that are capped | Count | p99 of the rest, ms |
|---|---|---|
| On the 16 hosts that lost over 8% of their core, all of them leaves | 221 | 285 |
| On the other hosts | 1,011 | 318 |
| On those 16, during a checkpoint | 71 | 326 |
| On the others, during a checkpoint | 41 | 337 |
| Within 30 s after the replica's restart | 3 | 347 |

A healthy host's episode has a signature: blocks arrive 100 to 250 ms apart, and the pause meter records 5 to 19 ms about every 100 ms. That period fits a CPU quota on the
virtual machine, so the pauses are probably a result of the saturation and not its cause. The cause is still unknown. These guesses were wrong:

| Guess | Evidence against it |
|---|---|
| The host was serving a restarted replica | The three worst hosts served no byte in that window |
| The tunnel does periodic work on all hosts every 2 s. On 120 hosts, half of all delays over 25 ms fall in those 200 ms | The full run's episodes have no phase. My first histogram showed one, but it was a single pause of the writer, counted 900 times |
| It takes over 256 hosts, above which the tunnel opens its links on demand | See the next section |

## A third of the fleet, with a profiler on every host

301 replicas in six regions, 4M keys, a replica killed every 10 s, commit a5ae87f. Every host recorded 244 stack samples a second, and each block's arrival and apply time.
[The one run](reports/third-of-the-fleet-a5ae87f.txt) **passed**, and its worst 10 s had a p99 of 334 ms.

| Steady window | 901 replicas, 23617d2 | 301 replicas, a5ae87f |
|---|---|---|
| p50 / p99 / maximum, ms | 198 / 353 / 839 | 179 / 214 / 401 |
| Tenth-last replica; floor with the hosts' pauses | 208; 136 | 195; 125 |
| Taken by the hypervisor: median host; worst | 0.7%; 36% | 0.2%; 4% |

**That is the hosts, and not the build.** None was contended, and 126,000 host-seconds had no episode over 250 ms. In the 37 over 70 ms, no part of Epilog stands out: the tunnel leads most of them,
and the kernel's page sampling or the benchmark's reader the others.

## Scheduling

An emulated host reproduces the contended ones. A real-time process takes 20% of the core in short slices, and 72% for 600 ms every few seconds, in the same pattern each cycle.
It ran on 24 of 60 one-core replicas in singapore. Each replica switched its variant every cycle, so all variants ran on all hosts. [The patch](experiments/saturated-host.patch) has both programs.

Cells are the share of commits that reached such a host over 100 ms after the median replica. A cycle took 20 s in run 1, and 10 s with another pattern afterwards. Run 3 had other hosts.

| Variant | Run 1, about 50 cycles each | Run 2, 96 | Run 3, 288 | Read p99 on undisturbed hosts in run 2, ms |
|---|---|---|---|---|
| None | 1.06% | 0.78% | 0.16% | 4.9 |
| Time slices of 0.5 ms for every thread | 0.85% | | 0.21% | |
| `GOMAXPROCS=2` | 0.91% | 0.72% | 0.24% | 5.3 |
| Both | | 0.62% | 0.19% | 4.9 |
| Nice −10, in run 1 except for reads | 0.65% | 0.85% | | 4.9 |
| Nice −5 | | 0.72% | | 4.9 |
| `GOMAXPROCS=1`, without the RESP loop | | 0.52% | | 6.3 |

All three runs passed. Their worst 10 s had a p99 of 703, 588 and 506 ms.

**I nearly shipped the short slices,** which had gained a fifth in two runs. With three times the samples they lost. Nice −10 won the first run and lost the second. Only one processor may be a real gain, and it was measured
once. Reads pay for it, and a major fault would stop the whole process, so it was not taken.

Priority cannot help much, because there is little to overtake. In these episodes the guest had 18% of the core, and a checkpoint took a fiftieth of that. A leaf's live path needs 8% of an average core, and twice that of a slow one:

| Part of a leaf, in percent of a core | |
|---|---|
| Tunnel | 3.3 |
| Receiving: system calls 0.3, signature 0.2, decryption 0.1, decoding of shards 0.1 | 1.5 |
| Applying: decompression 0.5 | 1.5 |
| Go's scheduler and monitor thread | 1.1 |
| HTTP, with the benchmark's watch and checks | 0.7 |

## A smaller log

Packets are the largest part, and the leader compresses at the fastest level. A better level changes no format. Bytes of a 40 ms block, and the median time to compress it on a shared machine:

| Level | Reference | Small changes | Go source as values | Time for the reference, ms |
|---|---|---|---|---|
| **Fastest** | 20,946 | 32,035 | 30,550 | 0.6 |
| Default | 20,626 | 31,383 | 28,988 | 1.1 |
| Better | 19,800 | 29,581 | 28,635 | 1.6 |
| Best | 19,399 | 28,446 | 26,975 | 5.6 |
| Better, with the previous block as its dictionary; a new format | 19,493 | 29,180 | 26,205 | |

Six percent fewer packets are a quarter of a point of a leaf's core. They would cost every commit 1 to 2 ms, and the leader would spend over twice as long compressing. Not taken.

## A host that keeps pausing

On a starved test machine, a leaf was once 4 s late while five sites restarted. Reading the code for that showed a fault. After a pause of its own process, gossip
**restarted** its timeouts, so that it would not blame its peers. On a host that pauses every 250 ms, a timeout of 300 ms then never expires, and a dead feeder is never dropped.

The timeouts are now extended by the pause. In simulation, a leaf that pauses for 200 ms of every 250 loses both feeders. Its longest latency over four seeds:

| | In the first 4 s | In the next 4 s |
|---|---|---|
| Restarted | 1.6-2.2 s | 0.9-1.5 s, on pulls from random peers |
| **Extended** | 1.0-1.5 s | 0.23 s |

That fault fits the observation, but the simulation did not reach 4 s, so it may not be the whole cause.

## What is left

On 900 hosts of which 2% are contended, the p99 is theirs. Removing all of their episodes would give 285 ms. The goal of 200 also needs the leaf's hop and the long blocks gone, since 301 quiet hosts give 214.
