# The delta, and reads of a compressed store

**Problem.** The delta wrote every change to disk a second time, uncompressed: 194 GB a day at 3,000 changes/s. A scan with
`limit=1` took 65 ms after 600,000 deletes. A CIDR miss took 6 µs for IPv4 and 37 for IPv6. And with patches, a lookup passes up to
four chunks instead of one.

Figures are from `go test ./internal/store -run x -bench 'ReferenceReads|CIDRMiss|AfterDeletes' -store.keys 4000000` (500,000 for
CIDR), as medians of three alternating runs on an otherwise idle 32-core AMD EPYC virtual machine. Runs differ by up to 20%.
The store has three patches on each shard and a full minute of changes in its delta, which is its slowest state.

## Where the delta's values live

| Option | Result |
|---|---|
| Compressed, in anonymous memory (2e0a4d9) | 9 µs per change on a loaded machine. In a whole replica, encoding was 22% of all CPU: 13 µs per change, because each block starts with cold caches |
| **Uncompressed, in anonymous memory** (24bf914) | 3.0 µs per change. 139 MB after a minute, index included. The checkpoint encodes only the values that survived, in 0.55 s of CPU a minute for everything that it does |
| The leader encodes, and the delta points into the log | No copy and no encoding at a replica, but every reader of a block would need the table, and blocks of real text would grow. Not built |

**Wrong guess:** that the delta had to be compressed to fit. That held for checkpoints ten minutes apart. At one a minute it saves about
100 MB and costs a fifth of the CPU.

A restart now replays the log instead of reading delta files: 0.55 s for a full period, with a warm page cache.

Anonymous memory cannot be evicted, so it needs a bound. Values beyond 320 MiB go to files as before. The first version stopped
counting an extent at its checkpoint, but only the collector unmaps it, and a host program with a large heap may collect only every two
minutes. Extents now count, against twice the limit, until they are freed.

## Roofline

Floors are estimates for this machine, where a dependent load from memory takes about 0.1 to 0.4 µs, page walk included.

| Per change | Floor | Measured |
|---|---|---|
| Decompress the block, copy the value, index and sort the key | 1.5 µs | 3.0 µs, or 0.9% of a core |
| Its share of the checkpoint | 1.5 µs | 3.1 µs |
| Page faults | 0.18 minor, for 750 new bytes | Not counted |
| Write calls per block | 1 | 1; it was 2 |

| Per read | Floor | Measured |
|---|---|---|
| Uniform hit: filter, bucket and record in turn, then 0.2 µs of decoding | 0.8 µs | 1.36 µs; 1.19 in a batch |
| Skewed hit | 0.4 µs | 1.07 µs; 0.84 in a batch |
| Miss: one load | 0.15 µs | 0.33 µs |
| Pages of the base that a hit touches; a miss | 2; 0 | By design 2, plus one for each false positive of a filter |

Both are within a factor of about 2.5, and together they are about 2.5% of a core at a site's load.

## Lookups

| CPU time, ns | Uniform hit | In a batch | Miss | In a batch | IPv4 miss, 3; 17 lengths | IPv6 miss, 4; 17 lengths |
|---|---|---|---|---|---|---|
| Only the prefix lengths that exist | 1,468 | 1,279 | 444 | 541 | 1,283; 5,257 | 1,905; 6,365 |
| **With a filter for each bucket** (d8b13ae) | 1,362 | 1,189 | 332 | 329 | 901; 3,420 | 1,537; 4,475 |

- Matching a bucket's slots without branches (bb03e8e, removed by ac9181a) gained nothing: a miss took 370 ns either way.
- A filter of 128 bits was slower than one of 64, 405 ns against 273 for a miss (minima on a loaded machine). The filter's own cache
  miss costs more than its false positives.
- For the same reason a batch now prefetches its filters first. That took a batched miss from 299 to 214 ns, measured the same way.
- Key shapes are kept for the whole store, not for each prefix, because a key does not say where its prefix ends. Networks of many lengths
  in one rule set therefore slow the misses of another.

## Against the first release

`epilog-bench reads --initial-changes 600000 --cores 4 --rounds 1 --duration 1.2s`, on the same idle machine, three alternating runs. All data
is in the page cache, so this shows what compression costs and not what it saves. No answer was wrong. The second column includes the other
changes of the release, and a prefetch for single lookups that showed no gain and was dropped.

| Thousand keys/s | b42310f | Now | |
|---|---|---|---|
| RESP, pipeline 32, uniform | 1,896 2,148 2,127 | 1,610 1,423 1,467 | **31% slower** |
| The same, skewed | 2,140 2,142 2,358 | 1,924 1,704 1,873 | 13% slower |
| The same, absent | 3,142 3,173 3,350 | 3,154 3,069 3,141 | |
| RESP, pipeline 1, skewed | 235 244 245 | 232 214 227 | 7% slower |
| etcd protocol, uniform | 183 204 194 | 81 77 81 | Now on grpc-go |
| HTTP scans of 100 keys | 732 782 768 | 1,241 1,287 1,262 | Now with binary pages |
| HTTP scan of 1M keys | 109 114 115 | 446 424 412 | The same |
| In process on 8 cores, uniform | 5,089 5,744 5,715 | 4,675 3,609 3,699 | **Below the required 6M** |
| The same, skewed | 5,953 6,416 6,454 | 6,225 4,787 4,881 | **Below it in two runs** |
| In batches of 16, uniform | 8,389 8,661 9,169 | 5,633 4,723 4,695 | **Below it** |
| In batches of 16, skewed | 10,235 11,471 10,684 | 9,258 6,787 6,744 | |
| Restart to serving, seconds | 0.74 0.72 0.80 | 1.67 1.93 2.08 | **2.6 times as long** |

The old in-process figures verify each value's checksum but hand out no bytes, and the new ones decode every value. Valkey and etcd were not
run again. Against their figures in [read-path.md](read-path.md), pipeline 32 is 2.2x to 2.3x Valkey where 2.5x is required, the etcd protocol is 2.2x
and the long scan 2.9x. The restart follows a burst of over three periods' changes, which it probably replays whole; one period takes 0.55 s.

CIDR misses, measured beside those runs, took 0.9 µs with 3 IPv4 prefix lengths and 3.5 µs with 17, and 1.7 µs with 4 IPv6 lengths and 5.7 µs
with 17. **The required 2 and 3 µs therefore hold only up to about 8 lengths, by interpolation.** The profile is flat: formatting, hashing and filtering each candidate.

A hit pays for decoding and for a chain of three cache misses. Still untried: a cache of decoded values for busy keys, and an assembly decoder
with 32-byte moves.

## Deleted runs

Whether a run of tombstones hides everything below it depends on all lower layers and the base, and applying a block never reads those.
So scans find the runs and record them, and the background sorter starts such scans. The scan after 600,000 deletes takes
10 µs instead of 65 ms, after 0.42 s of background work that includes sorting the keys.

**Wrong guess:** that a run is valid from the version at which it was found. A view of an older index sees none of its top layer, and only
part of the layer below, so what it finds empty is not empty later. The randomized test failed as soon as it included such views.

## What compression changed for callers

An item's value used to point into a mapping, so holding a million cost nothing. The etcd range handler relied on that: it collected items
and checked the response's size afterwards, which would now have decoded gigabytes before refusing. It charges each value first, and
counts the keys past its limit without decoding them. The embedded benchmark read only one value in 1,024, which would have skipped
decoding; it now decodes all.
