# A lost Redis write went unreported at a node that restored late

**Found by** a developer (a model), as the remainder of [an earlier fix](redis-write-hides-lost-write.md).

**How it showed.** A restore lost a connection's `SET`. Its site downloaded the restored state over 10 Mbit/s, and meanwhile acknowledged another `SET`.
Afterwards `GET` returned the value from before the lost write, without `history_mismatch`.

**Cause.** The connection checked its previous write once, at most 1 s after the next, against a state of the lost history. Two more cases had the same effect:
an index from `EPILOG.MININDEX` was checked before a read's wait, during which the node may restore, and a write to a cut-off majority was hidden by an earlier one of the new history.

**Fix.** The connection keeps each pair of consecutive write indexes until the local state has reached the higher one. A read checks the lower ones after its wait.
At a node that stays behind it keeps the 64 widest pairs, because the indexes jump at a restore. The Go client does the same.

**Cost.** Up to 2 KiB for each connection that writes at such a node.

**Tests.** `TestLostWriteIsReportedIfTheNodeRestoresAfterLaterWrites`, `TestLostMinIndexIsReportedIfTheNodeRestoresDuringTheRead` and `TestLostWriteIsReportedAfterAWriteOfTheNewHistory`.
