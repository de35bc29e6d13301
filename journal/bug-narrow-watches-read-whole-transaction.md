# After one large transaction, 1,000 narrow watches were 25 s behind

Found by an independent tester (a model).

Each watch followed one tenant, and a transaction of 75 MB put 100 keys for each. The last watch got the next commit 24 s after the replica had applied it.

**Cause.** Each watch read and filtered every fragment, through a cache of 12 MiB with one lock for loading.

**Fix.** The delta already holds the transaction's operations in key order. A watch whose range has under an eighth of them takes its own from there, sorted back into their order.
The delay was then 0.3 s, against 22.6 s for the earlier build on the same cores.

| Option | Outcome |
|---|---|
| Skip fragments by their span of keys | It helps only if the client sorted its operations |
| An index of each large transaction | Tens of megabytes each, and watches at two transactions would evict each other's |
| **The delta's key order** | Adopted. It needs no memory |

A watch that lags until a checkpoint has replaced that delta still reads every fragment. So does one that selects a value over 256 KiB, since those are shared.
The former is still open, and `TestNarrowWatchBehindACheckpointReadsOnlyItsPart` is marked as expected to fail. A shared replay of the log would serve it and was not tried.

**Test.** `TestNarrowWatchReadsOnlyItsPartOfALargeTransaction`, and the store's model test.

**Cost.** A wide watch visits up to an eighth of the keys before it turns to the fragments.
