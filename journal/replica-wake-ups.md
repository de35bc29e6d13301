# A replica's wake-ups

## Problem

With reads, a replica at the reference load used 0.22 of a one-core host. The target is 0.16 and the goal 0.12. The shard relay
makes every replica receive single packets from dozens of peers. In a prototype that cost 760 µs of CPU for each block with
Go's poller, and 250 µs with a blocking socket that waits 2.5 ms. So the plan was a blocking socket.

[replica-cpu.md](replica-cpu.md) had also found 16% in the runtime's monitor thread. Whenever a goroutine runs or is in a system call, that
thread sleeps for 20 µs at a time. An idle thread that wants to steal a goroutine sleeps for 3 µs. Timer slack lengthens both sleeps.
That entry rejected it because it seemed to need setting before the process starts. It does not: `syscall.AllThreadsSyscall` reaches every
thread, in a build without cgo.

## Options

`experiments/coalescing.patch` switches between the variants inside each running replica, every 2 s, which removes the differences between hosts.

- **Poller:** the socket is in Go's poller, and each packet can wake it.
- **Blocking:** one thread waits in `poll`, and reads at most once in each interval.
- **Nested:** the same interval, but the socket is in a private epoll instance inside Go's poller, and is disarmed between reads. No thread blocks.

The real hosts were 41 one-core replicas with 200,000 keys, 3,000 changes/s, 6,700 RESP reads/s each and 5% loss; one run of 56 s
([report](reports/wake-up-variants.txt)). The local run had 18 replicas, each pinned to a core of a busy machine. Cells are the mean over replicas.

| Socket | Timer slack | `GOMAXPROCS` | Real hosts: cores | Context switches/s | Local: cores |
|---|---|---|---|---|---|
| Poller | 50 µs, the default | 4 | 0.197 | 5,029 | 0.168 |
| Blocking, 3 ms | 50 µs | 4 | | | 0.201 |
| Poller | 1 ms | 4 | 0.148 | 3,119 | 0.129 |
| **Poller** | **2 ms** | **4** | **0.139** | **2,708** | **0.119** |
| Poller | 4 ms | 4 | 0.132 | 2,275 | 0.116 |
| Blocking, 2 ms | 2 ms | 4 | 0.143 | 2,618 | 0.131 |
| Nested, 2 ms | 2 ms | 4 | 0.148 | 2,789 | 0.128 |
| Nested, 4 ms | 2 ms | 4 | 0.144 | 2,529 | 0.130 |
| Poller | 2 ms | 2 | 0.140 | 2,532 | 0.119 |
| Poller | 2 ms | 1 | | | 0.113 |

The run passed, with a publish-to-fleet p99 of 182 ms and a read p99 of 4.5 ms over all variants together. Latency was not measured for each variant.

## Decision

Two milliseconds of slack save 30%, and nothing else adds to that. Four would save 5% more, but the bulk pacer tolerates a timer that is at most 4 ms late.

**The prototype's result did not carry over.** A likely reason is that it had no reads and did nothing with a block, so its threads
were otherwise asleep, and that it ran without slack. In the real process a thread that blocks in a system call keeps the monitor thread awake,
and the sleep between reads is one more wake-up for each block. Coalescing helps only a bulk receiver, by 6-10% of its host's CPU
([packet-size.md](packet-size.md)); that did not justify a second way to read the socket, and an exception for forwarded writes.

Slack applies only to replicas on one or two cores. An idle thread counts as searching for work while it sleeps, so with more cores it would delay parallel work;
that was reasoned, not measured. Voters keep precise timers. `GOMAXPROCS` stays at 4: fewer gains nothing now, and one page fault would stall more.

## What remains

In `perf` on one of those hosts, over all variants, as a share of Epilog's samples: applying blocks 28%, receiving and relaying 27% (of which the transport's
decryption is 2.5% and its system calls 8%), RESP reads 19%, the benchmark's watch 9%, the scheduler 6%, the monitor thread 4%, the collector 2%. The host's
network tunnel used two thirds as much as Epilog. **The goal of 0.12 is not reached.**

Two smaller changes were not measured alone. Pings went from two a second to one in 5 s for each peer, which with 50 peers removes up to 180 packets/s in
each direction. The node no longer polls 20 times a second for a divergence to record.
