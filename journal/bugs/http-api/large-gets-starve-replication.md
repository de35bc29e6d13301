# Concurrent gets of a large value, or many watches, starved replication

Found by an independent tester (a model), in a review of [the fix for scans](concurrent-scans-starve-replication.md).

**How it showed.** Under the rated load, a replica with one core fell 14 to 17 s behind while 128 clients read a value of 8 MiB, and 7 to 12 s with 384 watches.

**Cause.** Only scans and replaying watches ran in time slices. Replication waited in Go's run queue behind every other read.

**Fix.** A lookup takes a slot before it decodes a value of 128 KiB or more, in all three protocols, and many smaller ones count as a scan does. HTTP and Redis also send such a response in slices.
Above 32 watches, each takes a slot for every batch of eight or more events. It does so after its wait, because idle watches would otherwise occupy the slots. An event loop never waits for one.

In one run each, the replica stayed within 0.15 s beside the gets, at 141 a second (131 to 151 before), and within 1.44 s beside the watches. Redis and etcd were not measured under that load.

The first version took a slot for every batch, which doubled the latency of many watches. The second column is for 2,000 watches of 100 writes a second, on four cores that they share with their client:

| A slot from | Median latency of an event | The replica's lag beside 384 watches |
|---|---|---|
| Never | 21 to 26 ms | 7 to 12 s |
| 1 event | 50 and 56 ms | 0.22 s |
| 4 events | 31 and 41 ms | 1.16 s |
| **8 events** | 24 and 27 ms | 1.44 s |

**Cost.** Those reads queue behind scans at a node whose cores are full.

**Tests.** `TestLargeGetTakesATimeSlice` for HTTP and for Redis, `TestRangeOfOneLargeValueTakesATimeSlice`, `TestOneOfManyLiveWatchesTakesATimeSlice`.
