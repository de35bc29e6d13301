# One small put ended a replica whose etcd watches followed a large value

Found by an independent tester (a model).

2,000 watches followed a key with a compressed value of 16 MiB. A put of 5 bytes there ran the replica out of memory.

**Cause.** Each watch decoded the previous and the current value to build a change, before it knew whether it sends them or shares one encoding.

**Fix.** A change holds the stored values and their sizes. They are decoded only for an event that is encoded. The scan of a deleted range decodes none.

**Test.** `TestWatchesDecodeNoValueThatTheyDoNotSend`.

**Cost.** None.
