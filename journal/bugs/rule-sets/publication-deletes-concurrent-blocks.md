# `apply` and `rollback` deleted temporary blocks that arrived while they ran

**Found by** an independent tester (a model).

**How it showed.** 38 of 52 acknowledged blocks were gone. `--if-unchanged-since` also deleted a block on a key that had expired, and missed the deletion or overwriting of an expiring key.

**Cause.** The command sent its difference, and the leader applied it if no permanent key had changed. Who owned each key at the commit was never checked.

**Fix.** The leader decides each key by its present owner; see [the leader's decision](../../leader-decides-publications.md). For `--if-unchanged-since`, the undo records tell a deleted or overwritten expiring key from an expired one, because expiry writes none.

**Test.** `TestCommandsKeepABlockThatArrivesJustBeforeTheirCommit` and `TestIfUnchangedSinceSeesChangesToExpiringKeys`.
