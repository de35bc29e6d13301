# A rollback beside a feed's apply left 1 of 20,000 keys

**Found by** an independent tester (a model).

**How it showed.** A feed ran `apply --ttl` while an operator rolled back. The rollback exited with 0.

**Cause.** The command read the owners at one index and the keys at a later one. The new apply's keys looked like temporary blocks, so they were left out of the complete transaction, and the leader deleted them.

**Fix.** The command sends only the target's name. The leader reads owners, target and keys from one state; see [the leader's decision](../../leader-decides-publications.md).

**Test.** `TestRollbackRestoresEveryKeyWhenAnApplyCommitsDuringIt`.
