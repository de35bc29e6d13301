# A revoked token kept etcd streams and a busy Redis connection

**Found by** an independent tester (a model).

**How it showed.** 10 s after a revocation, a slowly read `RangeStream` and a large revision of an etcd watch were still being sent, and a Redis connection that sent
`PING` every 10 ms was still answered.

**Cause.** An etcd call checked its token only when it opened a state. The Redis event loop returned the connection to its goroutine, whose first check was a second
later. By then the connection was back in the loop.

**Fix.** An etcd stream checks its token before each message over 8 KiB, while it sends one, and while a watch waits for memory. A Redis connection's goroutine
checks it before each read and before it enters the loop.

**Cost.** No error can be sent within a message, so that case closes the connection, with its other calls.

**Tests.** `TestRevocationEndsARangeStream`, `TestRevocationEndsAWatchWithinARevision`, `TestRevocationEndsAWatchThatWaitsForMemory` and
`TestBusyConnectionThatReadsNoKeyEndsWithItsToken`.
