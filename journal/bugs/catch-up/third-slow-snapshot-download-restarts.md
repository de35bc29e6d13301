# Beside two slow snapshot downloads, a third started again

**Found by** an independent tester (a model).

**How it showed.** Five sites on slow links started snapshots at different checkpoints, and each download outlasted `log-retention`. A later site discarded a
download that was over half done.

**Cause.** To bound its disk space, a source kept only two checkpoints for its receivers, however much space it had.

**Fix.** It keeps every checkpoint that a peer is downloading, while it has three times its data and 2 GiB free. Below that it keeps the first two, and further ones
while their own chunks take less than the free space. At first it kept only the two there, even if a third had cost a few megabytes.

**Option that lost.** A bound of twice the data's size would change nothing once compaction has replaced every chunk between the checkpoints.

**Cost.** A source may use more of its free space while slow downloads last.

**A further cause,** found by reading. A receiver that continued from another source kept renewing its lease of the dropped checkpoint, and that lease counted as one of the two.
Two of them could make a nearly full source drop every later download. Only leases of existing checkpoints count now, so each source carries two downloads to their end, and the others follow in turn.

**What remains.** Checkpoints that share no chunk each take the size of the data, so a disk with room for two cannot keep a third. Offering a new receiver one of those two was not built:
it would inherit a lease that ends after six hours and all of the log since, and a vouch needs the newest offer.

**Tests.** `TestEveryDownloadedCheckpointIsKeptWhileTheDiskHasSpace` and `TestLeaseOfADroppedCheckpointDisplacesNoOther`. `TestNearlyFullSourceKeepsAThirdDownloadedCheckpoint` covers the nearly full disk.
