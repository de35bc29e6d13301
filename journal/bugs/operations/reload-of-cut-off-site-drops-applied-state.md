# A reload took a cut-off site back before a transaction that it had served

**Found by** an independent tester (a model).

**How it showed.** A cut-off replica with 320 MiB was upgraded, or got that limit by a reload. It then refused all reads, or with `serve-stale-on-start` answered 404 for 1,000,000 keys that it had served.

**Cause.** A start ends its replay at the memory limit. A handover did that too, and `serve-stale-on-start` took the shortened state for a complete one.

**Fix.** After a handover the replay reaches the inherited position whatever the limit, because the same process held those layers a moment before. The limit then stops further blocks as usual. After a restart, a shortened replay is not served stale.

Refusing the handover was the other option. The return to 40c47cac would replay the same log, so it saves no memory, and it blocks the upgrade.

**Cost.** A lower limit takes effect only at the next checkpoint or snapshot. A restarted site whose log does not fit refuses reads until it reaches a peer.

**Test.** `TestStartWithALowerLimitStopsBeforeTheChangesThatExceedIt` covers the store. The tester's script passed for a lower limit and for the upgrade. With a restart instead and `serve-stale-on-start`, the read got `not_ready`; no Go test covers that at a whole node.
