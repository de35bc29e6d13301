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

## Two faults of that fix

Another independent tester (a model) found both.

1. A read with a valid `WithMinIndex` replaced the client's own lost index unchecked, so it read the backup's value without any `HistoryMismatch`. The third release reported
   that loss. A write or a past read hid it in the same way, also in that release.
2. A `HistoryMismatch` without an index, from a condition or an open watch, still reset the highest index. The client then read older than its own put in the new history.

**Fix.** Indexes jump at a restore, by 50 for each millisecond of the lost history. When the highest index rises by 10,000 or more and no node has checked the old one,
the client remembers it, and presents it after its next read, in a read of no keys. It keeps the four widest such gaps. After a mismatch without an index it presents its highest
index in the same way, and replaces it only if that is lost.

A response header with the lost ranges was rejected: a replica that has not switched yet forwards a write into the new history without knowing them.

**Cost.** One small request after such a mismatch, and for the first read after a write that found the cluster 10,000 commits further. A program that
writes first after a restore now gets its one `HistoryMismatch` at the next read.

**Tests.** `TestNoCallHidesALostIndex` and `TestMismatchWithoutAnIndexForgetsOnlyALostOne`.

A further tester found that the client also forgot the lost index if the mismatch answered a retry, although the caller then gets `OutcomeUnknown`.
It now forgets only what it reports (`TestUnknownOutcomeHidesNoLostIndex`).
