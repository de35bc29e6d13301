# An etcd put was acknowledged, and then read back old

**Found by** an independent tester (a model).

**How it showed.** At a `linearizable` replica with a full disk, `etcdctl put` printed OK, and the next serializable `get` there returned the old value.

**Cause.** For a plain put, `describeCommit` discarded the error of its wait for the local apply.

**Fix.** It returns the error, which says that the write was applied at revision N.

That error had the code `Unknown`, like `outcome_unknown`. The source of npm's `etcd3` shows that it repeats a call three times after `Unknown`, `Internal`, `Unavailable`, `Aborted`,
`ResourceExhausted`, `DeadlineExceeded` and `Canceled`. Of the remaining codes, only `DataLoss` does not read as a refusal. So every error of a write that may have committed now has that code.

**Rejected.** Acknowledging the put, and refusing reads until the node has applied it. One writer would then stop the serializable reads of every other client at a site that is cut off.

**Cost.** A program that matches `Unknown` must match `DataLoss`.

**Tests.** `TestPutIsNotAcknowledgedBeforeItsLocalApply` and `TestModesWithoutLeader`. In `TestEtcd3DoesNotRepeatAnAppliedPut`, npm's `etcd3` applies the put three times if the code is `Unknown`.
