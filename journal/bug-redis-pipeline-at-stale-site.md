# At a stale site, one `DEL` failed the `SET`s of its pipeline

**Found by** an independent tester (a model).

**How it showed.** `SET a`, `DEL b` and `SET c` all got `too_stale`. Sent one by one, only the `DEL` failed.

**Cause.** The commands of one commit share one read of the local state, and its error failed all of them.

**Fix.** The commands that need that read get its error, and the others share a commit. Dividing the pipeline instead would wait for the lagging node once for each part.
It is divided only for `history_mismatch`, which fails one command.

**Tests.** `TestUnreadableStateFailsOnlyThePipelinedWritesThatReadIt` and `TestLostWriteFailsOneCommandOfAPipeline`.
