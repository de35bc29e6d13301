# A start deleted the writes that followed an unreadable manifest

An independent tester (a model) found it. A single voter got `EIO` for its manifests at one start, acknowledged 40 MB, and restarted cleanly. That start removed the writes, and the voter never led again.

**Cause.** The store had started empty in a provisional generation, which the catalog names only from its first checkpoint. `Sync` reported it as durable, so Raft compacted its log. The next start read the old generation and removed the provisional one.

**Fix.** `Sync` reports the origin until the catalog names the generation, so Raft keeps its entries. The scrubber also keeps trying the old files, and rebuilds from them and both logs once they are readable. Without that, a single voter whose Raft log was already compacted would have needed a restart.

**Tests.** `TestProvisionalStoreReportsOnlyWhatARestartRecovers`, `TestProvisionalStoreResumesWhenItsFilesAreReadable`.

**Cost.** Such a voter holds up to 512 MiB of Raft entries until its first checkpoint.
