# At a stale site, one `DEL` failed the `SET`s of its pipeline

**Found by** an independent tester (a model).

**How it showed.** `SET a`, `DEL b` and `SET c` all got `too_stale`. Sent one by one, only the `DEL` failed.

**Cause.** The commands of one commit share one read of the local state, and its error failed all of them.

**Fix.** The commands that need that read get its error, and the others share a commit. Dividing the pipeline instead would wait for the lagging node once for each part.
It is divided only for `history_mismatch`, which fails one command.

That fix missed the read after the commit, which counts the keys that `SREM` or `HSET` has changed. Another tester found that its failure gave every command
`outcome_unknown`, even one that was left out. Only the commands that return such a count get it now.

Some commands [still failed only in a pipeline](redis-writes-fail-only-in-pipeline.md).

**Tests.** `TestUnreadableStateFailsOnlyThePipelinedWritesThatReadIt`, `TestUnknownCountFailsOnlyThePipelinedWritesThatReturnIt` and `TestLostWriteFailsOneCommandOfAPipeline`.
