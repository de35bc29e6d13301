# After one large transaction, 1,000 narrow watches were 25 s behind

Found by an independent tester (a model).

Each watch followed one tenant, and a transaction of 75 MB put 100 keys for each. The last watch got the next commit 24 s after the replica had applied it.

**Cause.** Each watch read and filtered every fragment, through a cache of 12 MiB with one lock for loading.

**Fix.** The delta already holds the transaction's operations in key order. A watch whose range has under an eighth of them takes its own from there, sorted back into their order.
The delay was then 0.3 s, against 22.6 s for the earlier build on the same cores.

| Option | Outcome |
|---|---|
| Skip fragments by their span of keys | It helps only if the client sorted its operations |
| An index of each large transaction | Tens of megabytes each, and watches at two transactions would evict each other's. Adopted later, only behind a checkpoint |
| **The delta's key order** | Adopted. It needs no memory |

A watch that selects a value over 256 KiB still reads every fragment, since those values are shared.

**Test.** `TestNarrowWatchReadsOnlyItsPartOfALargeTransaction`, and the store's model test.

**Cost.** A wide watch visits up to an eighth of the keys before it turns to the fragments.

## Behind a checkpoint

Once a checkpoint had replaced that delta, the watches fell behind again. Each read the log's fragments twice: on its way to the commit, and to find its operations.

**Fix.** Reading an old block leaves a summary of its keys in a cache, by which other watches skip it. The fourth reader of a large transaction rebuilds its layer from the
fragments, with the values in unnamed files, and the others select from that. If the build fails, as on a full disk, they read the fragments as before.

A shared replay from the previous checkpoint was rejected: it costs the whole interval, and a replica keeps checkpoints for only half of its log.
Building for the first reader would make each lone watch and each history page write the transaction to the disk.

**Result.** 1,000 watches resumed before a transaction of 80 MB, at a replica on two cores. The slowest caught up in 1.3 s, against 20.3 s; one run each.
The test's 200 watches allocate 5.9 GB without the rebuilt layer and 5.7 GB without the summaries; its limit is 2.0 GB.

**Tests.** `TestNarrowWatchesBehindACheckpointShareTheirReads`, which replaces a test of one watch, and `TestWatchesOfAnyWidthBehindACheckpointReceiveTheirOperations`.

**Cost.** 12 MiB for the summaries. The layers take up to 128 MiB of memory and 1 GiB of disk, or what the newest needs, until 30 s after their last use.
