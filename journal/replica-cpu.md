# A replica's CPU at the reference write load

At 3,000 changes/s the median replica used 0.17 core on one-core virtual machines. The requirement is 0.3 and the goal 0.1.
**The goal is not reached.** The changes below save about a tenth, and were not measured again on those machines.
[replica-wake-ups.md](replica-wake-ups.md) continues this.

## Roofline

There are 100 blocks/s, so 0.17 core is 1,700 µs per block. A block has 30 changes and 23 KB, about 6 KB compressed, and
arrives in 11 packets. The floors are for warm caches: the signature check is `BenchmarkVerify` and the others are estimates.
The last column is from `perf` on a relaying replica that used about 1,900 µs. It leaves out the kernel's interrupts.

| Per block | Floor, µs | Measured, µs |
|---|---|---|
| Receive, decrypt and assemble 11 packets | 35 | 360 |
| Check one Ed25519 signature | 63 | 150 |
| Encode and send shards | 30 | 200 |
| Decompress and decode | 30 | 160 |
| Two `pwrite` calls, for the log and the delta | 25 | 110 |
| Index and sort 30 changes | 25 | 140 |
| Scheduler, and the runtime's monitor thread | 20 | 280 |
| Scrubbing | 10 | 80 |
| The benchmark's own watch and checks over HTTP | 20 | 260 |
| Sum | 260 | 1,740 |

I expected one large item, such as a polling loop or the collector. There is none: the collector is 2%, and so are the gossip timers.
Even the signature check, which is pure computation, costs 2.4 times its floor. The likely cause is that a process that
sleeps between blocks starts each with cold caches, and that a wake-up is expensive in a virtual machine.

`strace -c` counted 26 system calls per block: 9 do the work (4 `recvmmsg`, 2 `sendmmsg`, 2 `pwrite`, 1 `write`) and 16 belong
to the runtime (`nanosleep`, `epoll_pwait`, `futex`).

## Options

Whole runs on a shared machine differed by 30%, so the variants ran side by side in one `epilog-bench local` fleet of 32
replicas, and rotated over the replicas in four runs. Figures are median cores; each table is one such experiment.

| Variant | Runs | Decision |
|---|---|---|
| The zstd library's pool, which uses 8 decoders in turn | 0.175, 0.191, 0.173, 0.187 | Replaced |
| **Reusing the first idle decoder** | 0.161, 0.171, 0.165, 0.170 | Kept: 8% less |
| That, with the monitor thread slowed to 10 ms by `GODEBUG=schedtrace` | 0.139, 0.142, 0.137, 0.140 | 16% less, but it is a side effect of a debugging aid, and a blocked system call would then hold its processor for up to 20 ms |
| That, with `GOMAXPROCS=1` instead of 2 | 0.139, 0.150, 0.139, 0.153 | 13% less, but one page fault in the store would stall gossip and all reads |

| Variant | Runs | Decision |
|---|---|---|
| Unchanged | 0.158, 0.166, 0.160, 0.173 | |
| One decompression buffer, and no block cache without watchers | 0.152, 0.170, 0.163, 0.178 | No gain, although allocation was 7% of the profile |
| That, with `GOGC=400` | 0.157, 0.167, 0.167, 0.169 | No gain |
| Timer slack of 0.5 ms | 0.153, 0.151, 0.140, 0.163 | 8% less. Not adopted: it must be set before the process starts, and its effect on read latency was not measured |

The scrubber read a whole 2.5 MiB chunk into a new buffer every second. It now streams 1 MiB/s, so a pass over 3 GB takes 50
minutes instead of 20. Its chunk checks fell from 2.7% to 1.1% of a profile. Every read still verifies its own checksums.

Not tried: a 20 ms block interval would halve the fixed costs, but add up to 10 ms to a p99 that is within 15 ms of its goal.
Raw `pwrite` calls would leave the monitor thread asleep, but a slow disk would then stop the collector, and with it reads.

## The leader

Its profile is as flat: 36% serves 2,000 HTTP requests/s, 11% sequences and seals, 10% sends packets and 10% is the
scheduler. See [write-throughput.md](write-throughput.md).
