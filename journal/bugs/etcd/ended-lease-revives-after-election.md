# A lease that was reported as ended revived after an election

**Found by** an independent tester (a model).

**How it showed.** While the ends of large leases waited for admission, `timetolive` gave -1 and a renewal 0. After a kill of the leader, renewals succeeded again.

**Cause.** The leader answered from a flag in its memory, which it set at the deadline and not at the commit.

**Fix.** The flag is gone. A lease lasts until its end is sequenced, and the answer then waits for that commit. A renewal before that cancels the waiting end, as a client that disconnects cancels its write.

**Cost.** A late renewal can save a lease, which etcd refuses.

**Test.** `TestLeaseIsReportedAsEndedOnlyWithItsCommit`.

**Wrong guesses and rejected options.** Holding the answer until the end commits, as etcd does, would delay the other renewals of the same batch and stream for seconds, and so end healthy leases.
