# A failed fsync that lost its pages stopped a cluster until a restart

**Found by** an independent tester (a model), who zeroed the unsynced bytes of the store's log during four seconds of fsync errors, as Linux may.

**How it showed.** With one voter, or the fault at all three, there was no read or write 45 s after the error had ended. A restart cured it at once.

**Cause.** A local repair must reach the store's head, and its only source was the store's own log. The Raft log had every block, but only a start replayed it.

**Fix.** When its own log has a gap, the repair takes the committed blocks that consensus retains, up to the store's head, whose hash must match. After a failed fsync it keeps trying, because the same
fault can delay the Raft log.

**Rejected.** Keeping unsynced blocks in the store's memory would duplicate what consensus holds, since a voter syncs its store only before a compaction.

**Tests.** `TestOnlyVoterRepairsItsStoreFromItsRaftLog` and `TestLostLogPagesComeFromTheRepairSource`.
