# go-redis applied a write four times, and reported that it failed

**Found by** an independent tester (a model).

**How it showed.** A pipeline of `GET` and `SETNX` at a node that was catching up created the key, and `SETNX` reported false.

**Cause.** The `GET` got `LOADING`. Redis then refuses every command, so go-redis repeats the pipeline; `shouldRetry` in its v9.24.0 does the same for `MASTERDOWN`.
Epilog forwards writes whatever its local state, so each attempt committed.

**Fix.** A connection that may write gets `ERR not_ready` and `ERR too_stale`. One that can only read keeps the prefixes, and with them its client's retries.
No other prefix that go-redis retries is ever sent after a command has run.

**Rejected.** Refusing writes while the node is not ready. The node can become ready between two commands of one pipeline, and the server cannot tell where a pipeline ends.
It would also stop blocks from being written at a stale site.

**Cost.** A program with a writer's token that matches `LOADING` or `MASTERDOWN` must match the error code instead.

**Test.** `TestWriterGetsNoErrorThatRepeatsItsPipeline`, and with go-redis itself `TestGoRedisDoesNotRepeatAPipelineWhoseReadFails`.
