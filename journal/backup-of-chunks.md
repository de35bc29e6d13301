# A backup of stored chunks

**Problem.** A backup decoded every item, hashed it and compressed it again with zstd, and the client undid that to verify it: 189 s at 36M keys.
A restore compressed every value a third time.

**Roofline.** 30 GB are 6.4 GB of chunks. The node and the client each hash them, 4.3 s at 1.5 GB/s, and the client copies them from a socket to a file and syncs it. That is about 10 s on the client's one core.

## Options

| Option | Verdict |
|---|---|
| Compress the items on all cores | It takes the cores of a serving node. Not built. |
| Copy the manifest, its files and the log since | A restore would only link files. But it has to rewrite the tokens and the roster and drop request records, and the backup would depend on the manifest, the block format and the rules of applying. Not built. |
| Run the checkpoint writer into the backup | It reuses the most code, but compacts ranges that a backup need not, and emits chunks out of order. Not built. |
| **Copy each key range's chunks, then its changes as one more patch** | Chosen. It depends on the chunk format alone. System records stay items, so planning a restore decodes no chunk. |

A range whose changes exceed 4 MiB, as after an import, is written anew from its records, which bounds a restore's memory by one range. So is a range with a chunk that
fails its hash. Copying alone would have refused a backup from the last surviving replica for one flipped bit in a bucket, where the old backup succeeded.

A restore merges each range and writes fresh base chunks. It copies compressed values, and compresses only the keys again, so a restored store is the same
whichever format its backup had.

## Results

Node and client shared three busy cores, with 209,000 changes applied. One run each; [paging.md](paging.md#results) has backups on a dedicated machine.

| | 4M keys | 40M keys | Ratio |
|---|---|---|---|
| File | 670 MiB | 6,418 MiB | |
| Backup | 4.5 s | 18.9 s | 4.2 |
| `restore plan` | 1.3 s, 41 MiB | 7.0 s, 41 MiB | 5.5; 1 |
| `restore` | 7.1 s, 103 MiB | 37.5 s, 286 MiB | 5.3; 2.8 |

Writing the same 40M items from their plain values took 295 s on one core, and from the chunks of a backup 63 s on one. Of those, hashing was a fifth and compressing
the keys again another fifth. The rest of the gain comes from creating a store on several cores.
