# A replica's allocations, page faults and memory

## Problem

In [the third full run](full-fleet-third-run.md), healthy hosts were late once for an unknown cause, and slow calls of `Apply` had mostly been in decoding, where it allocated.
The first write to a page is slow on those machines ([apply-memory.md](apply-memory.md)). A replica's anonymous memory had also grown by a tenth without a known reason.

## Method

The variants ran side by side in one `epilog-bench local` fleet, three replicas each, so they had the same log at the same time. Each replica was pinned to a core and had
3,000 changes/s and 6,700 RESP reads/s in batches of 64. Figures begin after the second minute, unless a window is named. The machine was shared, with a load of 25 to 160 on 32 cores.
Counts repeat well there, and CPU times only within 5%. Nothing here was measured on the one-core hosts.

## Where the CPU goes

At 08c27fa with 4M keys, in one minute that had one checkpoint. The process used 0.126 cores.

| Part | Percent | Largest items |
|---|---|---|
| RESP reads | 29 | Lookups 13, half of it waiting for page walks; decoding values 4.5; sending 4.7 |
| The runtime's monitor thread and scheduler | 21 | 1,250 context switches a second |
| `Apply` | 13 | Decompression 4.6; indexing 2.3; the log 1.9 |
| The checkpoint | 12 | Encoding values 5.6 |
| Sorting keys; scrubbing; the collector | 2.2; 1.0; 1.3 | |

## Changes, each by itself

| Change | Measured | Before | After |
|---|---|---|---|
| Decode into reused buffers, and cache no block, while there is no watcher of keys | Allocation, MB/s | 4.77, 4.71, 4.71 | 1.68, 1.75, 1.73 |
| | The same in a burst | 8.6, 8.4, 8.4 | 2.7, 2.6, 2.7 |
| | The Go runtime's memory, MiB | 75, 75, 75 | 46, 51, 54 |
| | Collections a minute | 10.2, 10.2, 10.6 | 6.5, 6.0, 6.0 |
| | Profile samples of decoding and collection, per sample of the signature check | 3.05, 3.11, 2.95 | 2.42, 2.19, 2.41 |
| Build chunks in a reused mapping. Growing a slice to 2.5 MB had made 10 MB of garbage in each checkpoint | Minor faults/s | 67, 78, 52 | 28, 13, 43 |
| Keep the delta's hash tables in reused mappings. Doubling one took 256 or 512 faults in one `Apply` | Minor faults/s | 28, 13, 43 | 12, 13, 10 |
| Hash and encode staged fragments in reused buffers | Allocation during rule sets, MB/s | 3.78, 3.74, 3.80 | 2.16, 2.15, 2.19 |

All four together, with 1M keys, over 235 s. In this run the replicas had a higher priority than the machine's other processes.

| | 08c27fa | After |
|---|---|---|
| Cores | 0.126, 0.127, 0.129 | 0.117, 0.124, 0.121 |
| Allocation, MB/s | 4.85, 4.86, 4.86 | 1.48, 1.53, 1.48 |
| Peak anonymous memory, MiB | 298, 299, 300 | 289, 278, 278 |
| Faults inside `Apply` | 1,491; 3,030; 2,637 | 1,692; 491; 399 |
| Intervals of 40 ms with ten or more of them | 30, 48, 30 | 5, 6, 2 |
| Faults in preparing the next extent, on a niced thread | 2,048 each | 8,192; 2,048; 4,096 |
| `Apply`: p50, ms | 0.59, 0.59, 0.60 | 0.53, 0.53, 0.52 |
| Its p99.9 | 6.7, 8.6, 9.2 | 5.4, 5.0, 5.7 |
| Its maximum | 10, 18, 14 | 19, 14, 7 |
| Its longest wait for the lock | 0.1, 2.1, 0.3 | 0.2, 0.1, 0.1 |

**The gain in CPU is 2 to 5%.** The profiles show 2%, two runs showed 5%, and one showed nothing. The maximum did not change. The live path still takes faults when the
spare mapping that it needs has not been collected yet, or was only partly written. A replica with a watcher of keys decodes into new memory as before.
Of the allocation that remains, 0.5 MB/s are gossip's shard buffers and 0.3 are RESP replies. New page cache is about 0.55 MB/s for the log and 0.25 to 0.9 for checkpoints, unchanged.

## Why the memory is about 280 MiB

The values put since the last checkpoint are anonymous, where b42310f had them in files. They arrive at about 2.2 MB/s. They stay for the 60 s between two checkpoints, 30 s more for
reads at a past index, and until the next collection, which makes about 210 MiB. Their index and the Go runtime are the rest. The tenth since ca4a3d0 matches the spare mappings
of [apply-memory.md](apply-memory.md), which keep the peak resident; that was not measured again. Less memory needs more checkpoints or a shorter reach into the past.

## What the full run's records show

The serving times of all 900 replicas were compared with the fleet's median, over 470 s of the steady window.

**Maintenance does not cause the stalls.** Checkpoints ran for 20% of the time, and had 20% of the samples that were over 250 ms late. None of those was within 0.7 s of a checkpoint's end.
On hosts 249, 414 and 260, blocks became readable one at a time, 80 to 280 ms apart, for about a second. Their slowest reads of the whole window took 33, 15 and 18 ms, so neither the collector nor the
hypervisor stopped the process. Their real-time threads were 5 to 19 ms late, mostly at multiples of 100 ms, which suggests a CPU quota on the virtual machine. Slow first writes to pages would
fit, and so would a slow disk under the log. **The cause is still unknown.**

**Many shortages of CPU were false.** In 560 s, 101 of the 216 replicas that left the mesh as short of CPU did so within a second after a checkpoint, and replicas were no later than usual then.
Nearly all came after the ninth minute, about when merged patches first leave the five minutes for which a replica keeps checkpoints. Dropping one unlinks about 270 files, and on a file system mounted with `discard` each unlink waits for the disk
(270 waits in a local test). The kernel reports that time as iowait, which the capacity meter took for busy. It now counts as spare. This cause is inferred from the timing, and the run was not repeated.

Wrong guess: the preload after each checkpoint was blamed first, and a paced one was built. A preload takes 17 ms of CPU, and nothing about it changes in the ninth minute.

## What lost

| Option | Result |
|---|---|
| Sort keys every 500 ms instead of 100 | 0.096, 0.096, 0.095 cores against 0.092, 0.094, 0.097 |
| Copy tokens without the compiler's detour through the stack | The decoding loop had 3.3 to 3.5% of the samples against 3.5 to 3.7. It waits for a table that left the cache between two batches |
| Force a collection when a past view expires | 258, 258, 259 MiB against 275, 275, 274, but 36, 26, 34 faults/s against 13, 25, 17. It would also collect the heap of a program that embeds a replica |
| Keep spare mappings for 10 minutes instead of 2 | 21, 20, 27 faults/s against 13, 25, 17, and up to 12 MiB more |

## The largest item that remains

A RESP event loop blocks in `epoll_wait`, so the monitor thread seldom sleeps for long, and uses 11% of the process. Two prototypes trade read latency for that:

| On one core | Cores | Context switches/s | Read p99, ms |
|---|---|---|---|
| A loop on its own thread | 0.099, 0.108, 0.104 | 1,260 | 2.4, 2.9, 2.9 |
| No loop | 0.093, 0.095, 0.096 | 970 | 3.8, 3.4, 3.4 |
| A loop that waits in Go's poller | 0.090, 0.093, 0.094 | 800 | 5.3, 3.8, 3.8 |
