# A read error or a full disk stopped a starting node

The manual listed it as a limit: `EIO` on the log or on a small file made the node exit. A full disk also waited up to `log-retention` for the checkpoint that its repair needs.

**Cause.** Exiting was chosen so that a transient error deletes nothing. And only the leader's own schedule marked checkpoints.

**Fix.** An unreadable log is handled like unreadable manifests: the store starts empty beside it, and uses whichever comes first, its peers' state or its own files. After any other I/O error, or on a full disk, the server repeats its start every second. A node whose disk is full asks the leader for a checkpoint beyond its head, and one that needs a snapshot asks for the first.

**What remains.** `cluster-id` and `diverged` cannot be skipped safely, so a node waits for as long as they are unreadable. `replica.Open` returns the error to its caller. A site that cannot reach the leader waits for the next regular checkpoint.

**Tests.** `TestReadErrorAtStartLosesNothingAndNeedsNoRestart`, `TestReplicaReplacesALogThatStaysUnreadable`, `TestLeaderMarksACheckpointForAFullDisk`. The first replaces a test that expected the exit, and keeps its checks for lost data.

**Cost.** Full disks can cause one extra checkpoint every 30 s. The request is a new datagram, which the previous release ignores.
