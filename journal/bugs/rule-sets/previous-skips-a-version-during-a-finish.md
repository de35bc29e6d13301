# `rollback --to previous --freeze` went back two versions just after a finish

**Found by** an independent tester (a model).

**How it showed.** Every site served v3 of a finished rollout of 100,000 keys. The command froze all of them at v1, and did not say that it had aborted a rollout.

**Cause.** `previous` was resolved against the base, whose newest version stays v2 until the leader has completed the rollout.

**Fix.** A finished rollout counts as the newest version, by the same rule for repeats as its completion would use. The rollback and its preview name each rollout that it aborts. If the rollout is the first version of its prefix, the rollback is refused and names `rollout abort`.

**Cost.** A rollback to a named version decodes the records of the overlays once more.

**Test.** `TestPreviousIsTheVersionBeforeAFinishedRollout`, which compares the results before and after the completion.
