# A site's `max-staleness` blocked the emergency backup

Found by an independent tester (a model).

With the voters lost for longer than the sites' `max-staleness`, neither `backup --allow-stale` nor `restore plan` could read the only copies.

**Cause.** The node's own limit applied to every read, except at a diverged node.

**Fix.** It does not apply to a backup that names no `max_staleness`. `epilog backup` names one unless it has `--allow-stale`, so a scheduled backup is refused as before.

**Cost.** A program that calls `GET /v1/backup` and relied on the node's limit must pass `max_staleness`.

**Test.** `TestEmergencyBackupIgnoresTheNodesMaxStaleness`.
