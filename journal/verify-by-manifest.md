# Verifying by manifest and changes

**Problem.** `verify` decoded and hashed every item at every node: 63 s at 36M keys, past its timeout of a minute.

**Roofline.** Hashing 30 GB takes 20 s on one core at 1.5 GB/s, and hashing the 6.4 GB that are stored takes 4 s. Both grow with the store. The changes since a
checkpoint are at most 180,000 items or 135 MB, whatever the store: 0.1 s of hashing, and a lookup of about 2 µs each.

## Options

| Option | Verdict |
|---|---|
| Hash the items on all cores | It still grows with the store, and a site has one core. Not built. |
| A sum of item hashes, kept for each key range in the manifest | The digest would not depend on checkpoints. But each checkpoint would decode and hash every value that it replaces, at every node, all day, for a command that runs rarely. Not built. |
| Each node replays its own log and compares, and the fleet compares block hashes | A release that applies a block wrongly agrees with itself. Not built. |
| Each node uses its own newest checkpoint, and a voter answers for each such base | No node waits. But a voter has to replay to describe an older base, and equal nodes no longer give equal bytes. Not built. |
| **The asked node names the last marked checkpoint, and all use that** | Chosen. The request gains one number, and the response is unchanged. |

A node that has yet to write that checkpoint writes it without its rests. One that has written a later one uses the view that it retains for
[reads of the past](past-reads.md). The changes are listed by comparing each changed key with the base, so they do not depend on how a node's layers hold
them, and the comparison yields the exact key count.

## A damaged chunk

A manifest says nothing about the bytes on the disk. Leaving those to the scrubber alone would have made `verify` pass on a node whose file an operator has just
overwritten, even with 1 MB of data. So each node checks the size of every file, and hashes the 1 GiB that were modified last. That needs no state, covers a store of 3 GB whole,
and puts an overwritten file first at any size. Silent damage in an old file of a larger store is found by a read, the scrubber or `--full`. The scrubber now starts
at a random chunk: at 30 GB a pass takes two hours, and a node that restarted more often never reached its last chunks.

`--full` now also hashes every chunk. It used to miss damage in buckets and in replaced records, which no scan reads.

## Results

One voter and one replica shared three busy cores, with their files in memory. One run each.

| | 4M keys | 40M keys |
|---|---|---|
| With 171,000 changes since the checkpoint | 2.4 s | 3.0 s |
| Just after a mark | 1.8 s | 2.9 s |
| `--full` | 10.8 s | 104 s |

Hashing the chunks then moved to a goroutine beside the digest. [paging.md](paging.md#results) has the figures after that, on a dedicated machine and with a memory limit.

**Costs.** Two runs at one index can report different digests, if a mark lies between them. Until the switch to format 3 every run is a full one, because older
nodes know no other. A scoped follower has other checkpoints than the voters, so its scope is still read whole.

**A large range deletion** is one operation, so it caused no checkpoint, but the digest lists each of its keys: 18 s for 6M, until the next mark up to a whole `log-retention` later. The leader now marks one at once when deletions
cover 180,000 keys of the base. On three busy cores, `verify` then took 4.2 s half a second after deleting 6M keys, while it waited for that checkpoint, and 0.09 s the next time. A digest of the ranges themselves was not built:
it would depend on the operations, not only on the two states, and would not free the disk.
