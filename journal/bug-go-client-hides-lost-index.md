# After a restore, the Go client hid a lost index and forgot a valid one

**Found by** an independent tester (a model).

**How it showed.** A `Get` with `WithMinIndex` of a lost write returned the backup's value without an error, if the client had written since. After a watch from
a lost index, a failover read older than the client's own write.

**Cause.** The client sent the higher of the caller's index and its own, so the node never checked the lower. `EPILOG.MININDEX` did the same. Any
`HistoryMismatch` reset the highest index, also if that was not the lost one.

**Fix.** A read presents the caller's index, and is repeated with the client's own if the answer is older than that. A node's `history_mismatch` raises the
highest index to the node's instead of resetting it, since every lost index is below that. Redis checks both indexes.

**Cost.** A second request if `WithMinIndex` names an old index and the node is behind the client.

**Test.** `TestLostIndexIsReportedAndAValidOneIsKept` and `TestLostMinIndexIsReportedAfterALaterWrite`.
