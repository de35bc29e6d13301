# What applying a block costs on a virtual machine

## Problem

In a profile of three one-core replicas at the rated load, `Apply` took 5.0% of the core. Page faults were 2.3 of that, nearly all in the kernel's first write to a
page. These machines return free memory to the hypervisor, so a new page costs about 35 µs. The floor is decompression, about 1%, and a copy to the delta and to the log.

| New pages for | Percent of the core at ca4a3d0 |
|---|---|
| The delta's values, 2 MB a second | 1.23 |
| The Go heap, while it grows after a start | 0.4 |
| The log's page cache, 0.6 MB a second | 0.27 |
| The delta's index | 0.12 |

## Changes, each by itself

| Change | Measured | Before; after | Cost |
|---|---|---|---|
| Prefetch the index for 16 keys at a time | CPU for 3.6M small changes, three runs each | Indexing 4.24-4.42; 2.42-2.77 s. All of `Apply` 7.7-7.9; 6.2-6.5 s | |
| Reuse the delta's mappings, and touch the next extent on a background thread | New pages for the delta under `Apply`, on real hosts | 1.35; 0.00% of the core | Anonymous memory stays at its peak: 289 MiB against 199 to 266, and 361 against 283 after a burst |
| Evict the log from the page cache 48 MiB behind its end | `Append` on the same hosts, 135 s after the start | 1.72; 0.66% of the core. `Apply` 4.3; 3.0% | A peer that was away for over 80 s is served from the disk |

The first pair of profiles is from different hosts and moments, so only the absence of faults compares. In the first minute nothing can be reused, and the background thread pays
0.8% instead. A checkpoint's files gained from the eviction too: their new pages fell from 0.22 to 0.07%.

The eviction works because the kernel hands out the page that it freed last, before the hypervisor has taken it. Recycling whole segments would do the same, but only
after the ten minutes of retention, and recovery would have to tell old records from torn ones. Wrong guess: from the first profile the log looked not worth a change. Once the
delta stopped freeing memory, its share more than tripled.

## What lost

| Option | Result |
|---|---|
| Prefetch the keys of a patch ("Prefetch the keys of a patch", removed by "Remove the prefetch of a patch's keys") | Merging 1.75-1.83; 1.34-1.58 s, but the whole checkpoint 4.0-4.3; 3.8-4.3 s |
| Stack a 10,000-key transaction as a layer instead of copying it | Its commit takes 0.04 ms instead of 2 to 5. After three of them a read of the delta takes 580-720 ns instead of 310-390 |
| Decode into a reused buffer | Not built. Watchers keep decoded blocks, and [replica-cpu.md](replica-cpu.md) found no gain even without them. The Go heap takes no new pages once it has its size |
| Huge pages for the index | Slower in the prototype |

Not tried on real hosts: a least heap size. In a burst the collector runs every 2 to 4 s for about 10 ms of CPU, and most calls of `Apply` that took over 40 ms were
decoding, which is where it allocates. 64 MB of garbage between cycles would make them about half as frequent.

On the shared development machine, the layout benchmark's times varied by 30% between runs and showed none of these gains. The figures above are from CPU profiles, in which
decompression took 1.53 to 1.78 s in every run.
