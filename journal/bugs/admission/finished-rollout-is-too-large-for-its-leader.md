# A leader finished a rollout that it could not complete

**Found by** an independent tester (a model).

**How it showed.** A voter of 512 MiB started and finished a rollout that replaced 26,000 values of 10 KB. Each completion then failed with `too_large`, and the rollout stayed `finishing`.

**Cause.** The [bound on an evaluation](large-apply-kills-each-leader.md) counts undo records. Only the completion builds those.

**Fix.** The start measures the version as an apply would, and [its rollback](leader-accepts-deletion-and-refuses-its-rollback.md), without building the records.
A completion gets a quarter more than the bound, for a rollout that was edited since, or that started before an upgrade.

**Cost.** The start compares the changed keys with the state once more. That rollout, which 40c47cac completed, is now refused at its start, because the leader would refuse its rollback.

**Test.** `TestLeaderCompletesAndRollsBackEachChangeThatItAccepts`.

**Left.** A completion that fails at a leader with much less memory than at the start shows only in the log.
