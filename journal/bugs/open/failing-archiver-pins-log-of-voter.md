# A failing archiver makes a voter keep its log

**Found by** an independent tester (a model). **Not fixed yet.**

A regression from 40c47cac.

- Effect: a fault of the archive's location spreads to a voter's disk. Promise: `log-retention` ("How long the node keeps the replicated log"). At the guaranteed 2.5 MB/s, 6 hours are 54 GB.
- Steps: three voters with `log-retention 10s`, 30 MB of data, about 1 MB/s of overwrites. The location takes segments but refuses the checkpoint (here a file size limit; a volume that is too small, or a bucket that denies multipart uploads, should do the same).
- Got: the endpoint's directory grows linearly (613 MB after 6 minutes, 795 MB after 8), and it still offers the same checkpoint; 3 of 3 runs. With 40c47cac (550, 522 MB) and in the control (528, 548 MB) it levels off at the 5 minutes of one lease, and the script exits 0. The 6 hours (`maxLeaseAge`) are by reading.
- It applies to the first checkpoint of an archive, and to the first after a gap, a restore or a vouch. If the oldest checkpoint is beyond the `start` object's index, every endpoint is asked, and each offer renews a lease (by reading).
- Cause: each retry, at most a minute apart, asks for the *oldest* checkpoint. `ServeArchiveCheckpoint` calls `RetainCheckpoint` on it, so it stays the oldest, and `trimLog` keeps the log after it. Before, each retry leased the newest one, and the earlier leases expired.
- Untried fix: after a few failed uploads set `skipsOldest` for any error (with the gap), or let a node renew a lease only for a request that continues a download (`firstChunk > 0`).

**Test.** The reproducer `failing-archiver-pins-log-of-voter`, which is expected to fail.
