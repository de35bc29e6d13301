# A follower's CPU for each block

## Problem

On virtual machines with eight cores and 108 servers each, at 50 blocks and 3,000 changes a second, a full follower took 0.054 cores, and one with 2.5% of
the data 0.023. The requirement is 0.03. **The changes below do not reach it.**

## Where the time goes

These are shares of `perf` profiles, with one HTTP watch of progress on each follower. The full follower's is from a period without a checkpoint, in which it took
about 800 µs for each block. The floors are estimates for warm caches.

| Part | Floor of a full follower, µs | Full, 800 µs | Scoped, 480 µs |
|---|---|---|---|
| Read the stream, with TLS, and for a scope zstd | 15 | 7% | 14% |
| Hash and signature | 60 | 15% | none |
| Decompress and decode 45 KB; for a scope, also compress 1 KB | 55 | 18% | 16% |
| Append to the log, index and sort | 50 | 15% | 4% |
| Scrub 1 MiB/s | 15 | 3% | 5% |
| First touches of pages | 0 | 3% | under 1% |
| The watch | 10 | 8% | 12% |
| Polls | 5 | 3% | 6% |
| The scheduler and the runtime's monitor thread | 15 | 14% | 24% |
| Sum of the floors | 225, or 0.011 cores | | |

With 400,000 keys, checkpoints and what else varies over a minute raise a full follower from about 0.032 cores to 0.05 or more. Half of a checkpoint is the encoding of values.

A scoped follower made about 500 context switches a second, ten for each block. Its goroutines woke about 50 times a second for the stream, 50 for the watch,
25 for the runner's tick, 10 for sorting, and 25 for polls. It allocates 0.5 MB/s, and the collector is under 4%.

I expected to find memory that goes back to the kernel and is faulted in again. There is none. A full follower takes 600 faults a second until its first checkpoint is
written, and 30 to 50 afterwards, when it reuses the extents. So the 11% of fresh pages on the virtual machines probably belongs to the first two minutes of each process.
Its 250 MB are about 100 s of uncompressed values at 2.25 MB/s, whatever the size of the store.

No part is large, and each takes three or more times its floor. The likely cause is that each block starts with cold caches and an empty TLB. The machine has no
performance counters to confirm that.

## Options

Variants ran side by side as followers of one upstream, in an `epilog-bench sites` fleet with 400,000 keys, on three cores of a crowded virtual machine, with
`GOMAXPROCS=2`. `perf stat` gave their CPU time. Two copies of one program differed by up to 3%.

| Change | Its own gain | Decision |
|---|---|---|
| Huge pages for the program's code and constants | Scoped 5 to 7%, full 0 to 2% | Kept. All 32 MiB are then in the page cache, once for each host |
| A table of multiples for each voter's key, so that Ed25519 needs no doublings | The signature fell from 11.4% of a full follower to 7.6%, and to 7.2% with overlapped loads | Removed again; it is in e5b2f43d and 17f3b8be. 4% of a follower does not pay for our own verification in place of the standard library's. The figures of 3f66f631 include it |
| The runner's tick and the sorting of keys follow blocks instead of timers | Context switches: scoped 10%, full 6%. CPU of a scoped follower: 1 to 2% | Kept. The two were measured only together |
| An upstream filters the body that it has just applied | The second decoding was 6% of an upstream of 13 followers, with the filter. The gain was not measured | Kept |
| Huge pages for all anonymous memory too | A further 4 to 6% | Rejected: 10 to 15 MiB more for a scoped follower, and collapsing a live heap blocks its page faults |
| `MADV_HUGEPAGE` for new extents | 0.65 instead of 2.5 µs for each page, in a loop | Not adopted: it helps only before the first checkpoint, and a fault may wait for compaction |
| No compression of filtered blocks under 2 KiB; under 512 bytes | About 8%; about 3% | Removed by 54d8936f: the scoped log grew by 90%; by 22% |
| A collection after each checkpoint, to reuse extents sooner | None in memory or faults | Removed by 851dea11 |
| Checkpoints work 10 ms between rests, instead of 2 | 3% of a full follower | Not adopted: its effect on reads was not measured |

The first comparison showed no gain at all, for two reasons. The unchanged variant shared its executable with the fleet's other servers, which made a scoped follower about 10%
cheaper than the same code in a file of its own. And the watches of the scoped followers had been refused. Give each variant its own copy of the program.

## Result

Two copies each of ce1388c1 and of the kept changes ran in three consecutive windows of 50 s. The newer program also had the other commits of that half hour.

| Follower | Cores before | After | Context switches a second before | After |
|---|---|---|---|---|
| Full | 0.047, 0.043, 0.058 | 0.044, 0.039, 0.052 | 578 | 527 |
| Scoped | 0.021, 0.023, 0.026 | 0.019, 0.021, 0.024 | 490 | 434 |

That is 9% less CPU for both. An earlier run, without those commits but with raw frames under 512 bytes, gave 5% and 9%. A full follower's memory did not change.

## A second pass

A profile of 515a9676 over 100 s with checkpoints was as flat: zstd 14%, the signature 12%, the checkpoint 11%, the scheduler and the monitor thread 13%, the watch 6%, sorting 5%, and scrubbing and polls 3% each.
`strace` showed one `read` of data and one `pwrite` for each block, so no system call is left to remove.

One symbol was a surprise: all blocks took zstd's bounds-exact copy loop. `wire.Decompress` left 16 bytes of spare capacity to avoid just that, but the library requires 32.

Two copies of each variant ran side by side on three cores, for three windows of 60 s. The copies differed by up to 2%.

| Variant | Cores of a full follower | A scoped one | Decision |
|---|---|---|---|
| Unchanged | 0.0497 | 0.0222 | |
| **64 spare bytes for zstd** | 0.0482 | 0.0225 | Kept: 3%. Replicas and voters decode by the same function |
| That, and sorting new keys every 500 ms instead of 100 | 0.0476 | 0.0224 | Rejected: 1%, for which a scan would sort five times as many keys itself |
| That, and profile-guided optimization with four followers' profiles | 0.0493 | 0.0235 | Rejected: slower than without, against my expectation. The cause was not examined |

On a dedicated 32-core machine, `epilog-bench dense --hosts 1 --keys 400000 --read-every 0 --scenario fault-free:62s` then alternated between the unchanged program and the kept change, with `GOMAXPROCS=2`.

| Mean cores over 60 s, each run | Before | After |
|---|---|---|
| A full follower | 0.0549, 0.0458, 0.0447 | 0.0429, 0.0427, 0.0419 |
| A scoped one | 0.0282, 0.0296, 0.0288 | 0.0282, 0.0278, 0.0270 |

The medians differ by 7%. The scoped followers, which the change hardly affects, differ by 3%, so about 4% is its own gain. The first run was also the machine's first, which may explain it. **0.03 is still missed.**

Not tried: a scoped follower decompresses the block that it has just compressed for its log (4%), and scrubs its few megabytes every few seconds (6%).

## What remains

The largest parts of a full follower are checkpoints and zstd. Values that are encoded once, when they are applied, would divide the delta's memory and first touches by
up to 4.6, and spare the checkpoint its encoding. But that would move the encoding into the latency of each block, or need a second copy of each value for a while. It was not tried.
