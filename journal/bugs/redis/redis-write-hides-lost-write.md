# A Redis write hid the loss of an earlier one

**Found by** an independent tester (a model), as a lead.

**How it showed.** In a unit test, a connection whose last write a restore had lost sent `SET`, and its next read succeeded without `history_mismatch`.

**Cause.** The connection kept only the index of its last write.

**Fix.** Each write checks the index that it replaces, after its wait for the local state, and keeps the error for the next read.
That missed a node that installs the restored state later: see [the second fix](redis-lost-write-at-late-restore.md).

**Test.** `TestLostWriteIsReportedAfterLaterWrites`.
