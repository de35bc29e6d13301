# The floor of a full follower's CPU

## Problem

A full follower must take at most 0.03 cores at the rated load. [Copied checkpoints](follower-checkpoints.md) and [batches](follower-batches.md) had not been timed together, and were expected to give 0.034 to 0.038.
**They give 0.042. A program that does only what each block requires takes 0.026 to 0.028.**

## Both changes together

Two fleets ran side by side on a dedicated AMD EPYC machine with 32 cores. Each had 16, and they swapped after each run. The first run was the machine's first, and waited longest for the hypervisor. All passed.

    GOMAXPROCS=2 epilog-bench dense --hosts 1 --keys 400000 --read-every 0 --startup-time 12s --warm-up-time 25s --scenario fault-free:62s

| Median cores, each run | 40c47cac | 973fabb6 |
|---|---|---|
| A full follower | 0.073, 0.051, 0.051 | 0.061, 0.042, 0.042 |
| The most of those 11 | 0.074, 0.052, 0.052 | 0.069, 0.047, 0.043 |
| A scoped follower | 0.033, 0.029, 0.029 | 0.032, 0.027, 0.027 |
| An upstream of 11 | 0.193, 0.154, 0.156 | 0.167, 0.130, 0.133 |
| p99 behind the upstream, ms | 3.4, 2.4, 2.4 | 3.2, 2.2, 2.2 |

The median follower has copied its checkpoint. If the dearest one computed it, that costs 0.005 to 0.008 cores in one period of ten. The long-run mean is then 0.0005 to 0.0008 higher, or 0.043.

## A minimal follower

[`experiments/minimalfollower`](experiments/minimalfollower/main.go) reads a real upstream's stream over TLS, verifies each signature, decodes the block, appends it to a file, and wakes a goroutine that writes one line to a watcher.
It has no store, so it could answer no read. It has no polls, timers or checkpoints either, and does not map its code with huge pages.

The script `compare` beside it ran the variants as followers of one upstream, each from its own executable, for 22 s without a checkpoint or reads. The machine was of the same kind, with three other fleets on its other cores.
The hypervisor withheld 344, 173 and 9 CPU-seconds during the three rounds.

| Variant, with `GOMAXPROCS=2` and 2 ms of timer slack | Cores, each run | Context switches a second, last run |
|---|---|---|
| A full follower with a watch of progress | 0.059, 0.044, 0.040 | 414 |
| The same without the watch | 0.053, 0.038, 0.035 | 364 |
| With the watch and `GOMAXPROCS=1` | 0.056, 0.039, 0.037 | 284 |
| **The minimal program, with the watch** | **0.034, 0.028, 0.026** | 294 |

A follower is thus at 1.6 to 1.8 times the measured floor. The earlier limit of 0.011 assumed warm caches and a cheap wake-up. The requirement leaves 0.004 cores above the floor, or 80 µs for each block.
Indexing and sorting the block's 60 changes take about that much, before any poll or checkpoint.

## What a block costs

`strace` counted these calls for each block at a full follower, over 10 s. It slows the process, so the scheduler's counts are too high. The shares are of a `perf` profile of another follower.

| Part | System calls for each block | Share of the CPU | What could go |
|---|---|---|---|
| Decompress and decode | | 14% | |
| Signature and hash | | 14% | |
| Index and sort | | 11% | |
| Read the stream | 2 `read`, of which one finds nothing | 7% | Go's poller needs the second |
| Append to the log | 1 `pwrite` | 3% | |
| The watch | 1 `write` | 7%, and 2% to wake a thread | Only if the stream's goroutine wrote for the watcher; not built |
| The scheduler; the monitor thread | 6 `futex`, 4 `epoll_pwait`, 4 `nanosleep` | 13%; 9% | `GOMAXPROCS=1` saves 5 to 12%, and stays rejected for its stalls |
| Polls, which also read the token, the authority's file and the data directory | 0.5 `openat`, with 3 calls around it | 6% with their HTTP exchange | A fifth as many saved 5 and 6%, but would add 0.8 s to the staleness |
| The boot clock | 6 `clock_gettime` | Under 1% | |

No change was kept. Removing the polls and the watch altogether would still leave about 0.032. A scoped follower spends 9% on compressing its blocks, which [keeps its log at half the size](follower-cpu.md).

## Timer slack on large hosts

A node with over two cores has [no timer slack](replica-wake-ups.md). These full followers had `GOMAXPROCS=8`. The first column is from the runs above, and the second from three cores of a crowded machine.

| Slack | Cores, each run | On the crowded machine | Context switches a second, last run |
|---|---|---|---|
| 50 µs, the system's | 0.073, 0.052, 0.048 | 0.038, 0.035, 0.038 | 704 |
| 250 µs | 0.065, 0.049, 0.045 | | 568 |
| 500 µs | 0.065, 0.047, 0.044 | 0.033, 0.030, 0.034 | 549 |
| 2 ms | 0.063, 0.045, 0.042 | 0.032, 0.029, 0.033 | 454 |
| 2 ms on the monitor thread alone | | 0.032, 0.031, 0.032 | |

The monitor thread is nearly all of the gain. But a process needs `CAP_SYS_NICE` to set one other thread's slack, Go does not name that thread, and the threads that it starts inherit the value. So 500 µs on all threads was built, in
d95de3c4. `epilog-bench reads --cores 4 --keys 400000` then gave these thousands of keys a second, in rounds of 1.5 s and a rotating order.

| Case | 50 µs | 500 µs | 2 ms |
|---|---|---|---|
| `get1-uniform` | 220, 256, 228 | 230, 219, 282 | 220, 262, 250 |
| `range-uniform` | 71, 81, 70 | 70, 60, 65 | 59, 75, 68 |
| `http-get` | 165, 156, 150 | 139, 132, 136 | 137, 158, 147 |
| `read16` | 260, 303, 315 | 238, 272, 265 | 259, 301, 306 |
| `scan100` | 1,007, 1,304, 1,301 | 1,178, 1,407, 1,167 | 1,092, 1,258, 1,404 |

`range-uniform`, `http-get` and `read16` were slower with 500 µs in all nine pairs, and `watchers` and `restart` showed no difference. So **b16f461a removed it**. Three further runs, of two rounds of 2.5 s each, separated the loss from the noise:

| Mean of each run | 50 µs | 500 µs | 2 ms |
|---|---|---|---|
| `range-uniform` | 85, 87, 84 | 77, 70, 84 | 72, 69, 77 |
| The node's busy cores during it, of 4 | 3.61, 3.64, 3.56 | 3.47, 3.48, 3.43 | 3.04, 3.08, 3.05 |
| `http-get` | 151, 180, 171 | 165, 150, 174 | 169, 164, 174 |
| `read16` | 310, 358, 355 | 320, 272, 351 | 319, 301, 329 |

Reads over gRPC lose about 10% with 500 µs and 15% with 2 ms, and cores stay idle meanwhile, as expected if idle threads start late. The HTTP cases differ by less than their runs do.
Slack on the monitor thread alone remains the candidate; its effect on reads is not measured.

**A failed measurement:** three `dense` fleets were meant to show the live path with each value. A run on one machine sets `GOMAXPROCS` for each emulated host, so their followers did not differ.
The effect on the live path and on a catch-up is not measured.

A build with cgo executes itself again to set the slack. It has read its token by then, so `--token-file` with a pipe fails with "token file is empty" on a host with one or two cores. The removed commit avoided that on large hosts.
