# etcd reads took the memory of writes, and Redis writes that of reads

Found by an independent tester (a model), and in a comparison of the manual's pages.

Slow readers of read-only etcd transactions delayed a write by 7.5 s. A Redis write over 64 KiB was refused at once when reads had filled their cell. The manual promised that a read never delays a write.

**Cause.** etcd chose the cell by the method, before it knew whether the transaction writes. Redis charged every buffer to reads.

**Fix.** A read-only transaction moves its reservation once it is decoded. Redis reads the command's name before a buffer grows, and waits for the memory of a request.
Its large writes have cells of their own: in those of writes they would hold one reservation while they wait for a second, and 32 of them would block each other.

The pages also disagreed on stalled watches. An etcd stream that took no small message was never closed, and a large one only after a minute. Both now end after 30 s.
A body that no handler of the JSON gateway reads has a deadline.

**Tests.** `TestReadOnlyTxnTakesNoMemoryOfWrites`, `TestReadsDoNotRefuseALargeWrite`, `TestLargeRequestWaitsForTheBudget`, `TestStreamThatTakesNoSmallMessageIsDisconnected`.

**Cost.** Up to 320 MiB more for Redis writes, and a timer reset for each message of an etcd watch. A large Redis reply still does not wait, because an event loop that serves other connections builds it.
