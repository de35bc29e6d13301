# An ended scan sent a truncated page as a complete response

**Found by** an independent tester (a model). It was a regression of [ending abandoned reads](../etcd/abandoned-ranges-keep-running.md).

**How it showed.** A client read a page of 40 MB slowly. After a reload of the node, or if it had closed its sending side, it got status 200 and the final chunk, but a body that stopped after some item.

**Cause.** The end of a read has the code `overloaded`, which the page took for a refusal of memory, so it went on to its cursor. The last write then failed its check of the read, and nothing looked at that failure. A rollback preview ignored its last write too.

**Fix.** A page checks its read before it ends, and a failed last write breaks the response. Each write that the client accepts also restarts the second that a read gets after its context has ended, so a client that reads gets its whole page.
By the code, the other protocols were right: Redis replaces a buffered reply with the error, and an etcd stream ends with the error instead of its last message.

**Rejected.** An ended page could send its cursor, but the hidden value of its last item may be missing.

**Cost.** One uncontended lock for each write of a page.

**Tests.** `TestSlowClientGetsItsWholePageAfterAHalfClose`, `TestStreamNeverEndsNormallyWithoutItsLastBytes`.
