# Beside two slow snapshot downloads, a third started again

**Found by** an independent tester (a model).

**How it showed.** Five sites on slow links started snapshots at different checkpoints, and each download outlasted `log-retention`. A later site discarded a
download that was over half done.

**Cause.** To bound its disk space, a source kept only two checkpoints for its receivers, however much space it had.

**Fix.** It keeps every checkpoint that a peer is downloading, while it has three times its data and 2 GiB free. Below that it keeps the first two, so a later
download can still start again there.

**Option that lost.** A bound of twice the data's size would change nothing once compaction has replaced every chunk between the checkpoints.

**Cost.** A source may use more of its free space while slow downloads last.

**Test.** `TestEveryDownloadedCheckpointIsKeptWhileTheDiskHasSpace`.
