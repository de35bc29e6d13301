# A truncated chunk crashed a node during verify

An independent tester (a model) found it. The process ended with SIGBUS.

**Cause.** A lookup is guarded against memory faults, but returns mapped bytes. Verification, backups, the leader, the roster and token decoding used them outside a guard.

**Fix.** System records have dozens of readers, so the store now returns copies of them. The readers of user values are guarded: past reads, backups, and the sequencer's loop and background work. A fault in that loop discards the term's state and ends the term.

**Tests.** `TestDiskErrorFailsOnlyThePastRead`, `TestSystemRecordsOutliveTheirFile`, `TestDiskErrorInTheLoopEndsOnlyTheTerm`.

**Cost.** Reading a system record allocates.
