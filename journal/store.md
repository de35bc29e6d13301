# The store

## Problem

A replica must serve point reads from 4M keys and 3 GB while it applies 3,000 changes/s, in under 400 MiB of anonymous
memory and about 6 GiB of disk, and its checkpoints must serve as snapshots. `experiments/storage` chose immutable mapped
chunks with a delta over Pebble and bbolt. That prototype lacked deletions, checksums, crash safety and a memory bound.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Delta structure | Every version in append-only, pointer-free arenas; a view is a version limit | The prototype's copy-on-write B-tree: 337 / 547 MiB, and it cannot read an index inside a block |
| Key order in the delta | Sorted by a background task, or by the first scan that needs it | Sorting in Apply: it would add 0.7 / 5.3 s to a restart (below) |
| Unmapping | `runtime.AddCleanup`, with a forced collection after each checkpoint step | Reference counts: they need per-core shards, and a double release unmaps memory under a reader. Not built |
| Restart | Keep the uncompressed frames that reads use anyway, and index them again | Replaying the log decompresses and rewrites 1.35 GB. It remains the fallback |
| Stagings and request IDs | Two private key spaces, so checkpoints, snapshots and past views carry them | A separate file and format for each |
| Request records | One item per block; only voters index the IDs | One key per ID: an estimated 220 MB on every replica at 3,000 transactions/s |
| Certificates | Read from the log, which is never trimmed past a kept checkpoint | A second copy beside the manifest |
| Watchers | One dispatcher matches each block against prefixes | Waking all on each block: a million wakeups per second at 10,000 watchers |

## Measurements

`go test ./internal/store -run xxx -bench CheckpointCycle -store.keys 4000000 -cpu 8 -v`, on a 32-core AMD EPYC virtual
machine **shared with other work (load average 18 to 135)**. One run each, so timings are pessimistic and differences under
30% mean nothing. The delta holds 1.8M changes, its worst case. Values compress 6:1, against 4:1 in the experiment, so a
real log is larger.

| | Zipf writes, before prefetching | Uniform writes, with prefetching |
|---|---|---|
| Anonymous memory at the end of the period | 191 MiB | 262 MiB |
| Disk before the checkpoint (base, delta, log) | 4.68 GB (3.10, 1.35, 0.22) | The same |
| Apply and sort, per change; longest Apply | 5.3 µs; 11 ms | 10.6 µs; 29 ms |
| Reads/s on 8 cores: Zipf hit, uniform hit, miss | 6.2M, 3.6M, 10.5M | 4.6M, 3.8M, 9.9M |
| Scan of 100 keys; of 1M keys | 72 µs; 0.52 s | 135 µs; 1.17 s |
| Open | 2.2 s | 2.2 s |
| Sorting after Open, which the first user scan waits for | 0.7 s | 5.3 s |
| Unpaced checkpoint | 19 s, 18 CPU seconds, over half in system calls | Not finished when the run's time limit ended it |

Peak disk during a checkpoint was not measured at this size. The goals of 12M reads/s and a 2 s restart were missed in
these runs. The read profile is dominated by the first access to a hash slot, a key, a version, a bucket and a record.

`BenchmarkRealTimeApply`, one block per 10 ms on an empty base: 0.07 to 0.085 core at 3,000 changes/s, 0.19 at 30,000, and
0.26 at 3,000 with 10,000 watchers. Decompression and scheduler wakeups lead the profile. Scrubbing delta files at 10 MiB/s
was about 7% of it, so that is now 3 MiB/s.

### Read path

Million reads/s on 4 cores, three alternating runs:

| | Zipf hit | Uniform hit | Miss |
|---|---|---|---|
| Plain | 2.73, 2.31, 2.25 | 1.60, 1.61, 1.69 | 4.01, 2.95, 3.71 |
| Prefetch slots, buckets and records (kept, amd64 only) | 2.46, 2.01, 2.39 | 2.00, 1.88, 1.94 | 4.44, 5.03, 4.97 |
| Also `MADV_HUGEPAGE` on the delta's index | 2.59, 2.69, 3.11 | 2.16, 2.15, 2.43 | 5.42, 5.43, 5.01 |

Huge pages were not kept. A fault on one may compact memory inside Apply on a host whose memory is full of page cache, which
this machine could not show, and the slowest replica sets the headline latency. They are the next thing to try.

Wrong guess: prefetching hash slots while frames are indexed would shorten Open. It took 2.36 to 2.74 s against 2.29 to
2.95 s, so that was removed.

### Imports

`BenchmarkImport -store.value-size 8 -cpu 3`: transactions of a million operations in scattered key order, with no rate limit.

| Keys | All readable | Last checkpoint written | Checkpoints | Longest commit | Anonymous memory |
|---|---|---|---|---|---|
| 4M | 9.7 s | 13 s | 1 | 0.06 ms | 613 MiB |
| 40M | 111 s | 273 s | 4 | 2,495 ms | 4,722 MiB |
| 12M, after the change below | 36 s | 40 s | 2 | 0.16 ms | 1,711 MiB |

Wrong guess: 13 layers would be enough, because checkpoints would empty the stack. The 40M import outran them, and then each
commit copied its million operations. The limit is now 64 layers; the 40M run was not repeated. Memory still grows with the
backlog, because nothing slows the leader while a checkpoint is behind.

## Damage, on real processes

On three voters and two replicas with 60,000 keys, one byte of a value was overwritten in each node's chunk in turn. Each
node answered 503, never the wrong value, and served the right one again after 0.3 to 0.6 s. All digests were then equal.

The crash test copies the directory before every write and truncates delta files at random. It does not drop other unsynced
data, so it would not catch a missing `fsync`.
