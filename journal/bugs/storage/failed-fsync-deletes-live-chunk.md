# A failed fsync deleted a chunk of the current checkpoint

**Found by** an independent tester (a model).

**How it showed.** A client put and deleted a lock key while the fsync of chunk files failed. After a restart, every voter lacked the same chunk, which held keys that had been checkpointed long before.

**Cause.** A chunk whose sync fails is removed, so that a retry cannot trust its cached pages. But a checkpoint can produce the bytes of a chunk that the catalog already lists, and then removed that one.
Checkpoints are deterministic, so all voters did. For a snapshot the same line had the opposite fault: it removed only the new hard link, and the retry linked the same unwritten file again.

**Fix.** The sync only names the chunk. A checkpoint removes it unless the catalog lists it. An installation removes its download, and fetches it again.

**Tests.** `TestFailedSyncKeepsTheChunksOfTheCurrentCheckpoint` and `TestSnapshotFetchesAChunkAgainAfterItsSyncFails`.
