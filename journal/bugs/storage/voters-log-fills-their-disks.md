# Writes stopped for good when the voters' own log filled their disks

Found by an independent tester (a model), with two causes.

**How it showed.** Three voters with equal disks and 4 MB of data. With 120 MiB of old log, every Raft log failed with ENOSPC while 6 MiB were free. With 200 MiB disks and 10 MB/s of overwrites, the stores failed at one block.
No write succeeded again, also after a restart of all voters.

**Causes.** Only the store's own ENOSPC dropped old log, and the Raft log preallocates, so it failed first. And neither the schedule of checkpoints nor admission knew the free space.

**Fix.** [A reserve](../../voter-disk-reserve.md). A voter drops its history as it nears it, whichever file grows. The leader marks checkpoints early, and then refuses puts with `overloaded`.

**Checks.** Both scripts pass. I also let the previous release get stuck in each way, killed it, and started this one on the same disks: writes resumed within 4 s both times.

**Tests.** `TestVotersKeepWritingWhenTheirLogExceedsTheirDisks`, `TestVotersWhoseDataFillsTheirDisksAcceptDeletions` and `TestRaftLogFreesItsOwnEntriesOnAFullDisk` time out on the previous release.
`TestClosedWALIsCompactedOnlyAtItsOwnDurableEntry`, `TestMajorityLevel` and `TestStagingWaitsForSpaceOnlyForAWhile` cover the parts.
