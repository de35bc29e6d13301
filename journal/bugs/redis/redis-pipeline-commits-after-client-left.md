# One invalid command made a Redis pipeline commit long after its client had left

**Found by** an independent tester (a model), in [the fix for pipelines at a stale site](redis-writes-fail-only-in-pipeline.md).

**How it showed.** A cut-off site received 60 `SREM`s and an invalid `SET`, and the client closed its connection. When the link returned 20 s later, 22 of the members were deleted.

**Cause.** Before an invalid write or invalid framing, the queued writes were committed without the pauses in which the connection sends replies, and so notices a closed socket.

**Fix.** Every flush pauses. The invalid request is parsed again once the writes before it are done.

**Test.** `TestPipelineOfManyCommitsSendsRepliesBetweenThem`.
