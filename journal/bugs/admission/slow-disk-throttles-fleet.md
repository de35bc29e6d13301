# One site's slow disk held the fleet at the guaranteed rate for good

**Found by** an independent tester (a model).

**How it showed.** One replica's disk synced 200 kB/s. After 768 MiB of writes, an `apply` of 100 MB did not end within a minute. No node had an alarm, and `limits show` named no site.

**Cause.** A backlog of checkpoints adds 2 s to the reported lag, which slows the log. Only a stale replica was ever found to be below the guaranteed rate, and this one was fresh.

**Fix.** A backlog is a shortfall once its checkpoint has had under a tenth of a core for 10 s, or once it has lasted 2 minutes. The replica then raises the alarm, and does not count until the backlog ends.
A backlogged checkpoint takes no rests, so a lack of CPU time means that it waits for the disk or for a starved host.

**Not chosen.** A short limit on the duration alone would give up on a healthy one-core replica with a large checkpoint, which a flood would then stop at its memory limit. Written bytes show no progress, since they go to the
page cache and are synced at the end.

**Cost.** A disk that needs over 10 s for one checkpoint's sync raises the alarm during a backlog, although it may carry the guaranteed rate.

**Not fixed.** A leader with such a backlog still starts no new staging until it ends.

**Tests.** `TestBacklogSlowsTheLogOnlyWhileItsCheckpointAdvances` failed in five of its seven cases. `TestCheckpointCountsItsCPUTime`.
