# A restart forgot a failed fsync, and a later power loss destroyed acknowledged writes

**Found by** an independent tester (a model), who simulated the unwritten pages by zeroing them at the power loss. No real device was failed.

**How it showed.** Every voter was stopped during an fsync fault and started after it. 40 MB were acknowledged, and the power failed. Each store then cut its log at the hole, the Raft logs began later, and no voter could lead.

**Cause.** After a failed writeback Linux keeps the pages readable, marks them clean and reports the error once. Only the process remembered the failure. Its successor read the blocks from the cache, synced nothing, and
reported them durable, so consensus compacted the only good copy. The Raft log already guarded against this by writing its tail again.

**Fix.** A start writes again each segment that has no index, which only a successful sync creates. A failure does not stop the start. It fails the next sync, and so counts as damage, which
[the Raft log repairs](lost-log-pages-need-restart.md).

**Failed attempt.** Writing in the first sync had to read the records again, and then damage to a block that nothing needed failed that sync. `TestDamagedFileIsNeverServedAndIsRepaired` showed it.
A marker file cannot be written while syncs fail.

**Cost.** Each start writes the log's last segment again, normally up to 16 MiB.

**Tests.** `TestOpenRewritesWhatAnEarlierProcessMayNotHaveSynced` and `TestSyncFailsIfOpenCouldNotRewriteASegment`.
