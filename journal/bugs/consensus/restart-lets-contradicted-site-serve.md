# A contradicted site served its old values after a restart

**Found by** an independent tester (a model).

**How it showed.** With `--serve-stale-on-start`, a read with the `min_index` of an acknowledged `deny` returned `allow`, for as long as the site was cut off. 40c47cac kept refusing.

**Cause.** The contradiction was only in memory, so that the leader's answer could end it.

**Fix.** The file `contradicted` holds its position from the first moment. The leader's answer, or a store that passes the position, removes it. A loaded contradiction is overdue at once.

**Cost.** One synced write for each contradiction. A healthy node that restarts during one refuses reads until a leader answers, without the 2 s of grace.

**Test.** `TestContradictionOutlastsARestart`.
