# Maintenance that yields the processor

## Problem

A site has one slow core. Checkpoints and key sorting are about 70% of the CPU that a burst of small changes adds, and they competed with the live log on equal terms.
In a prototype on an emulated slow host, `SCHED_IDLE` threads took a replica's p99 delay in a burst from 4,277 to 524 ms. It had not been
tried beside a busy process.

## Which priority

A Go program was pinned to one core with `GOMAXPROCS=4`. One goroutine allocated 30 KB every 2 ms and recorded how late it ran. Another hashed
without end on a thread of the given priority. Each figure is one run of 12 s on Linux 6.18 at 250 Hz, on a shared machine.

| Background thread | Lateness alone: p99; maximum | Beside a busy loop: p99; maximum | Its share of the core there |
|---|---|---|---|
| None | 1.6; 12 ms | 3.6; 6 ms | |
| Nice 0 | 1.9; 5 ms | 6.5; 19 ms | 48% |
| Nice 5 | 2.2; 8 ms | 5.7; 12 ms | 24% |
| **Nice 10** | 4.5; 30 ms | 10; 30 ms | 9.3% |
| Nice 15 | 5.3; 35 ms | 118; 172 ms | 3.2% |
| Nice 19 | 6.7; 323 ms | 570; 630 ms | 1.3% |
| `SCHED_IDLE` | **1,620; 2,046 ms** | 344; 386 ms | 0.3% |

The plan was `SCHED_IDLE`, and the expected danger was a busy neighbor. It is worse without one. The likely cause is that the collector must stop or scan every
goroutine, and spins at the usual priority until the idle thread gets its turn. An unprivileged process cannot raise a thread's priority again, so there is no way out
once that has begun.

Nice 10 bounds the wait at about 30 ms, and leaves a checkpoint about the twelfth of a core that its pace allowed anyway. The kernel counts its time as "nice",
which the capacity meter treats as spare.

## Locks

A niced thread can be descheduled while it holds a lock. It takes `applyMutex` only to copy a few fields, and a checkpoint commits at the usual priority. Sorting holds the mutex of the
key order nearly all the time, so it gives up when it meets a scan. In the run below, 2 of the 604 calls of `Apply` that took over 40 ms had waited over 10 ms for the lock, and 87 at most.

## Beside a process that wants the whole core

One voter, and one replica that shares its core with a busy loop. 150 s of 3,000 changes/s, then 240 s of small random updates as fast as the leader admits them. One run each.

| Priority chosen | Load | Admitted changes/s, by 30 s | Staleness, maximum | Anonymous memory | Checkpoints of the voter's |
|---|---|---|---|---|---|
| Either way | Rated | 3,000 | 283 ms | 298 MB | 3 of 3 |
| At the start of a checkpoint | Flood | 14,000 to 121,000 | 324 ms | 1,362 MB | 6 of 12 |
| **For every eight shards** | Flood | 20,000 to 128,000 | 335 ms | 1,475 MB | 10 of 13 |

The first version let a checkpoint that had begun with a tenth of a core keep it while the backlog grew. Now each step takes a new thread, and from twice the memory limit an ordinary one.

## On real hosts

Half of the 67 replicas of one run had the low priority, in 70 s of rule sets and 60 s of a burst. Sixteen hosts lost 60% of their core for 8 s at a time.

| | Usual priority | Nice 10 |
|---|---|---|
| Those hosts' p99 delay behind their region's median, mean of eight | 596 ms | 542 ms |
| Their 20 ms sleeps that took over 120 ms | 2 | 21 |
| Longest pause of the collector there; on the other hosts | 42; 18 ms | 47; 19 ms |
| Calls of `Apply` over 40 ms on the other hosts | 16 | 12 |

**The gain in delay is within the noise,** far from the prototype's. The leader now paces a burst by the sites' spare CPU, so a checkpoint seldom runs unpaced on a
saturated core. The late timers may be a cost: a goroutine can wait in the queue of a processor that a niced thread holds. The two busiest hosts were also in that half.
What the change does give is a measure of spare CPU that leaves out maintenance: 1% of a core at the rated load, and 5% in a burst.

Wrong guess: a run showed stalls of 300 ms inside checkpoints, and priority inversion was the suspect. Delays of over 120 ms are 1.6 times as frequent during checkpoints
at ca4a3d0 too, and 0.4 to 2.6 times in seven later runs. Many come at the same instant on several hosts. The slow calls of `Apply` spent most of their time in decoding and indexing, with either priority.
