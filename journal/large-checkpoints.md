# Checkpoints, restarts and imports at 30 GB

## Problem

At 2d8a7d4 four things grew with the store:

- A new compression table made one thread rewrite everything. At 36M keys that took 225 s and then 524 s, and the import failed with exit code 8.
- A checkpoint wrote one patch for each 2.5 MiB, so over 2,000 files a minute.
- The replay at a restart, and the memory of the delta, were fractions of the base. At 100M keys the index alone could reach 4.8 GB before a checkpoint was due.
- Evenly spread updates wrote 235 GB a day even at 3 GB.

"30 GB" is 40M reference keys, which compress to 6.7 GB, or 100M keys of 300 bytes, which compress to 8.0 GB.

## Rooflines

| Path | Limit | Reached |
|---|---|---|
| Disk writes a day, even updates | 49 GB of log and about 40 GB for each change once: 90 GB | 197 GB at 3 GB; 347 GB at 30 GB |
| A checkpoint's CPU for each change | About 5 µs to compress 750 bytes | 9.7 µs at 3 GB; 13.9 µs at 30 GB |
| Opening a store | The replay of a minute, 0.57 s, of which zstd is 0.32 s | 0.8 s at 30 GB; 0.9 to 1.1 s after dropping its files from the page cache |
| Import of 30 GB | The one thread that applies the log: about 190 s for 40M keys and 260 s for 100M, scaled from profiles on a busy machine | 252 s; about 330 s |

## One file, or wide ranges

The plan was to write all patches of a checkpoint to one file. A file is also the unit of transfer, repair, reuse and deletion, and the patches in such a file would die at
different times, so it needs either a collector and a local index, or dead bytes in every snapshot. It would also hold hundreds of megabytes in an import, and a chunk travels whole.

The alternative was a patch that covers eight base chunks. Nothing outside `store/checkpoint` changes, and a lookup still probes four chunks. Hashing, writing, syncing, mapping and
removing 100 MB on ext4, three times each:

| Files | Time | CPU |
|---|---|---|
| 2,700, one for each base chunk | 477 to 1,002 ms | 308 to 506 ms |
| **340, one for each range** | 167 to 224 ms | 144 to 210 ms |
| 1 | 186 to 194 ms | 124 to 155 ms |

So one file would save about 20 ms of CPU a minute more, and was not built. The count of files still grows with the store, as does the manifest. On a disk whose
flush takes 5 ms, 340 syncs in turn would wait 1.7 s.

Wide patches have two costs. A node that returns by a snapshot takes patches whole, so one of up to 10 MiB may repeat changes that it has. And one temporary key marked eight base
chunks as expiring, so the scan for expiring keys now leaves out the oldest chunks that have none.

## Disk writes

`BenchmarkLayout` counts the bytes of files, with request IDs, in the second half of a run. Each row is one run at a half to a twenty-fifth of the keys and the rate, scaled back.

    go test ./internal/store -run xxx -bench Layout -benchtime 1x -store.keys 4000000 -layout.rate 300 -layout.uniform -layout.duration 320m

| Store and updates | Young for, checkpoints | Patches | Checkpoints and log, GB a day | Snapshot, MB |
|---|---|---|---|---|
| 3 GB, even | 0 | 3 | 176 + 50 | 866 |
| | 24 | 3 | 150 + 50 | 920 |
| | **32** | **3** | **148 + 49** | 938 |
| | 32 | 4 | 142 + 50 | 938 |
| 3 GB, skewed | 0 | 3 | 84 + 50 | 859 |
| | **32** | **3** | **82 + 50** | 864 |
| 40M keys, even | 32 | 3 | **298 + 49** | 8,085 |
| 100M keys, even | 32 | 3 | **231 + 28** | 10,158 |

The rows with 32 and 3 have the stored filters of format 3, about 1% of a chunk. The others were run before those existed.

At 3 GB compaction is most of the writes, because 4% of the keys change each minute. A higher fixed limit would enlarge every snapshot, also that of skewed writes. The limit of a young range
falls with its age instead, so only a range that fills within half an hour pays.

At 30 GB most writes are merges of patches, because a range lives for over an hour. A model gives 13% less with a fourth patch, and 18% less at 100M keys. That was not taken, since every miss would probe one more filter.
The file system's own writes were not measured, so the device may see over 200 GB a day at 3 GB.

## Import

    go test ./test/scale -v -run '^$' -bench LargeStore -benchtime 1x -timeout 1h -keys 40000000

One voter and one replica share a dedicated 32-core machine and its disk, with the raised limits of docs/reference/large-operations.md. At the default of 96 Mbit/s, 30 GB need at least nine minutes.
The builds alternated. The old one is 7e27dda3, and was stopped after 70 s of each large input.

| Input | Before | c2751a89 |
|---|---|---|
| 4M keys, sorted, three runs | 43.5, 44.8, 49.4 s | 25.7, 25.9, 35.0 s |
| 40M keys, sorted | 17% in 70 s | **252 s** |
| 100M keys, sorted | 12% in 70 s | 82% when it was stopped at 270 s |
| 40M keys, shuffled | 9% in 70 s | 79% when it was stopped at 270 s |

The hypervisor withheld 53 and 179 CPU-seconds in the last two, and the 35.0 s belong to the latter. A replica's anonymous memory peaked at 1.5 GB for 3 GB, and at 1.7 GB for 30 GB.
In a cgroup of 4 GiB on a busy machine, a replica took the 40M keys in 557 s with 1.9 GB, and then restarted in 1.5 s.

The changes were not timed one by one. Profiles give each one's share:

| Change | Its own gain |
|---|---|
| A range takes a table at its compaction, and a checkpoint converts 40 MiB besides | The last checkpoint of a 30 GB import takes 1.7 s, against up to 524 s |
| Idle workers build the chunks of a compaction | The last checkpoint of a 3 GB import takes 1.6 to 2.2 s instead of 3.4 to 4.3 s, rests included |
| Batches travel in the binary encoding of publications | Decoding fell from 20% of the voter's CPU to 3%, and encoding from 17% of the command's to 4% |
| Staged blocks are compressed outside the leader's loop, while admission has room for them | Compression was 60% of that loop. On three cores, 43% of it moved out |
| The command finds keys in flight by one map, and duplicates without a sort | Not measured by itself |

**Not understood.** The 100M keys arrived at 300,000 a second, which is what the guaranteed rate's maximum admits whatever the replica reports. The applying thread may have been nearly as slow. The next step is to
read `epilog status` during such a run on a quiet machine. After that, staged operations are indexed twice, and their hash is computed three times at the leader.

**Wrong guess: that a late table costs little.** The benchmark's sorted keys come in three kinds. The last kind was stored with a table that was trained on the first, at 508 bytes a record instead of 270,
because the leader trains only when the store has grown by half. The import ended with 9.3 to 10.3 GB instead of about 7, and the conversion at 40 MiB for each 30 s needs about two hours. A table for each
range would fix that, and would need training to be part of the format, or the log to name a table for a prefix.

## Pace

Runs with 59 nodes on a host, and on contended one-core hosts, had their worst latencies in checkpoints. A replica took a twelfth of a core, and rested only after each chunk. It now rests after each 2 ms of work, starts at a
fortieth, and doubles that every 20 s. The rule needs no estimate of the work, and a slow host still ends before the next mark. A restart replays more: the checkpoint of the reference load ends about 14 s later, by calculation.

With 4M keys and the replica on one otherwise idle core, one run each had 190 s of even updates after the import:

| | Before | After |
|---|---|---|
| From a write's schedule until the replica serves it: p50; p99; maximum | 3.3; 12.0; 35 ms | 3.4; 12.1; 32 ms |
| Checkpoints that the replica wrote meanwhile | 1 | 6 |
| Its restart then | 4.3 s, with 668 MB to replay | 1.0 s, with 138 MB |

So six checkpoints cost the live path no more than one did. Why the old replica fell behind was not examined, and the gain on a contended host is not measured. At 40M keys in 4 GiB the p99 was 18 ms, on
shared cores at a low priority, so the two sizes cannot be compared.
