# A large Redis pipeline deadlocked

**Found by** an independent tester (a model). It had been documented as a limit.

**How it showed.** go-redis writes a whole pipeline before it reads. With 10,000 commands over the Unix socket, or 300,000 over TCP, it timed out.

**Cause.** The server stopped reading while a write of replies blocked, so each side waited for the other.

**Fix.** Once such a write has lasted 5 ms, a second goroutine receives requests into the input buffer, within the memory budget and 64 MiB. Past that it waits
9 s, in case the client is only slow. It then discards the rest, so that the client gets to read its replies and one error. The first version closed the socket with input unread, and the
reset sometimes dropped that error, which a run of CI showed.

**Rejected.** A short write deadline instead of the goroutine: a TLS connection is unusable after a write has timed out. Buffering the replies instead of the requests: they are far larger.

**Cost.** One timer for each write of replies outside the event loops.

**Tests.** `TestClientMayWriteALargePipelineBeforeItReads` and `TestPipelineOverTheLimitEndsWithAnError`. `TestGoRedisWritesALargePipelineBeforeItReads` uses go-redis itself.
