# A node finished every range that its client had abandoned

**Found by** an independent tester (a model).

**How it showed.** 200 etcd clients listed a prefix of 1,000,000 keys with a timeout of 1 s, for 30 s. A minute after they had left, the core was still busy, and another token's nginx had no rules.

**Cause.** No scan checked its context, and the time slices went to all reads in arrival order.

**Fix.** A read ends at its next slice once its context has ended. The slots go to the tokens in rotation. The Redis protocol has no context, so the connection's timer looks for a hangup of the peer.
A client that has only shut down its sending side looks the same, also to net/http, so only a read of over a second is ended.

**Cost.** Such a client gets an error for a scan of over a second. In the tester's case the node is idle when the clients leave, and nginx serves after 0.2 s. None of the 6,000 calls was answered, as before: 200 scans that share one core each take over 1 s.

**Tests.** `TestEveryLongReadEndsWithItsCaller`, `TestOwnerWithManyReadsDelaysAnotherByOneSlice`, `TestScansEndOnlyAfterAHangupDuringALongRead`.

**Failures.** My first version ended a read at once. A test that sends requests with an ended context failed, which showed what `nc -N` would get.

**Pitfalls.** The store takes any error of a nested read for damage, so the resolution of an undo reference reads without the pacer. And the merge of an overlay went on with its entries after the base had ended early.
