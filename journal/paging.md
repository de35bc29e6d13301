# Reading a store that exceeds the memory

**Problem.** 30 GB are 6.4 GB of chunks as 40M keys, and 7.7 GB as 100M. In 4 GiB the kernel evicts buckets as readily as records, so a miss could read the disk, and a hit twice.
Each read was a page fault, which keeps a Go processor and holds up the collector's pauses, and in an event loop every other connection. A million hot records of 150 bytes
lie on 3 GB of pages. The node also ignored the limits of cgroup version 1.

**Roofline.** A random read of 4 KiB took 0.11 ms, with a p99 of 0.19. A batch of 16 reads from memory took 0.19 ms, with a p99 of 0.5 to 0.8. With 1.6 hits in a batch and
their reads overlapping, the p99 can be about 0.8 ms on that machine.

## Options

| Problem | Chosen | Not built |
|---|---|---|
| Evicted indexes | Copy buckets and groups outside the Go heap, 7.4 bytes a key, up to a quarter of the limit | `mlock` is limited to 8 MiB by default. Touching them periodically costs in proportion to the store. |
| False matches | Store a filter of hash bits that the slots lack: 1 miss in 1,600 reads a record, from 1 in 100, for 0.5% more bytes. Opening a chunk reads an eighth as much. | Aligning records gains 3 tag bits for 2 to 4% more bytes. |
| Page faults | `madvise` loads the pages, and a batch starts all reads first | `pread` needs 3,000 descriptors and a second decoding path. |
| Hot records | `fastcache`, a ring outside the Go heap, by chunk and offset | A cache on the heap doubles with the collector's target. One by key needs invalidation. |
| Event loops | No connection joins one while the store is paging | Passing only the requests that need the disk to a goroutine needs a lookup that can refuse, in every read path. |

A checkpoint looks up 3,000 replaced records a second, against the clients' 670 hits, so those lookups bypass the cache.

## Results

A dedicated 32-core machine ran one voter and one replica. The replica had two cores and a cgroup of 4 GiB, and its files were evicted before it started. After 171,000 changes, it took 3,000 evenly spread changes
and 6,700 RESP reads a second, so a checkpoint was running. Nine reads in ten missed, and the rest went to 1M keys that drift. Every answer was checked. The two builds differ only in paging, so both have the
stored filter. They ran alternately, three times each, for 12 to 15 s a row.

| ms | Without paging | With |
|---|---|---|
| 40M keys, batches of 16: p90; p99 | 0.67-0.72; 1.18-1.33 | 0.42-0.57; 0.86-1.27 |
| 100M keys, batches of 16 | 0.76-0.98; 1.19-1.76 | 0.49-0.59; 0.82-1.47 |
| 40M keys, single reads on 8 connections | 0.19-0.20; 0.53-0.59 | 0.24-0.29; **1.17-1.86** |
| Major faults in the first row; in the second | 8,000; 13,200 | 3,000; 5,100 |
| Anonymous memory: 40M keys; 100M | 350; 280 MB | 660; 1,030 MB |

| With paging | 4M keys, no limit | 40M | 100M |
|---|---|---|---|
| `verify`; in 4 GiB it first waits for the checkpoint | 0.57-0.61 s | 6.1-6.9 s | 4.4-6.9 s |
| Backup from the replica | 1.1-1.2 s | 20.5-21.5 s | 21.1-22.8 s |

**Wrong guess:** that page faults would miss the target of 2 ms. On a disk this fast they meet it, and for single reads they are better. We suspect the goroutines that replace the event loop,
together with a small replica's timer slack of 2 ms, but did not test that. Paging stays because it needs 60% fewer faults, and because a slow read no longer delays other connections.

**The record cache gained nothing measurable here.** At 670 hits a second, a million keys take 25 minutes to be read once. Only a unit test shows that a cached record needs no disk.

**A shared disk decides the p99.** On a machine whose disk eight other workloads used, with reads of up to 100 ms, the p99 was 90 to 215 ms with paging, and 11 to 1,330 ms at 188dd0f6. We suspected the
cgroup's reclaim of mapped pages. But the slow calls used 50 µs of CPU, and on a loop device in memory the same run had no such stall.

## Reads from memory

`BenchmarkReferenceReads` on 2M keys and one core of the dedicated machine, before and after the stored filter and the paging branches. Each range has three alternating runs, in ns.

| | Before | After |
|---|---|---|
| Skewed hit: single; in a batch | 931-1,028; 754-868 | 821-936; 787-848 |
| Uniform hit | 1,298-1,418; 1,158-1,400 | 1,228-1,599; 1,134-1,376 |
| Miss | 271-343; 285-387 | 253-363; 270-297 |
