# A team's token aborted an outer rollout that it may not write

**Found by** an independent tester (a model).

**How it showed.** A token that owned only `routes/shop/` ran `rollback --freeze` there. That aborted the rollout of `routes/`, and changed `routes/api` at the canary.

**Cause.** The rollback aborted every rollout that overlapped its prefix. Only a request that named a rollout was checked for the right to that rollout's prefix.

**Fix.** A rollout stages no key of a nested rule set, so the rollback of one leaves it running. Any other abort by a rollback needs the right to the rollout's prefix.

**Cost.** None. A nested `apply`, and a nested rollback without `--freeze`, are still refused during the outer rollout.

**Test.** `TestRollbackAbortsOnlyRolloutsThatItsTokenMayWrite`.
