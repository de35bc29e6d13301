# One damaged block at its only source kept a site from catching up

**Found by** an independent tester (a model), once, with a single voter. A test repeated it.

**How it showed.** After a flipped bit in the voter's log, a returning site stayed `not_ready`, without an alarm.

**Cause.** The source kept offering the block that it could not read, so the site never turned to a snapshot.

**Fix.** A source leaves such blocks out of its offers until they are readable or trimmed, and a leader marks a checkpoint after them. Treating them like untrusted
blocks was rejected: that also withdraws the log before them, which another source may lack.

Another tester (a model) found a gap: if the damaged block certified the only checkpoint, no site asked for it, and the source offered no snapshot. A source without
a checkpoint to offer now checks that block too.

**Tests.** `TestReplicaCatchesUpPastADamagedBlockOfItsOnlySource` and `TestSourceNoticesThatItsOnlyCertificateIsUnreadable`.
