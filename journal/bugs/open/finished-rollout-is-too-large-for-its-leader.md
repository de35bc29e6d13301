# A leader can finish a rollout that it cannot complete

**Found by** an independent tester (a model). **Not fixed yet.**

- A regression from 40c47cac, which completes the same rollout in the same control group within seconds.
- Steps: a voter in a control group of 512 MiB. A rule set has grown to 26,000 values of 10 KB through imports that each fit. `apply --only site=r1` replaces them by short values; then `rollout finish`.
- Expected: the rollout becomes a version, or its start is refused. Got: the start passes, and `finish` exits with 0. The rollout stays "finishing" for good: each completion fails with `too_large`, which only the leader's log shows. `status` has no alarm and says that the leader "is making it an applied version". After `rollout abort`, a plain `apply` of the short values and `rollback --to previous` are `too_large` too, and neither can be done "in parts" as the error advises.
- Promise: rollouts.md (a finished rollout becomes a version). A cluster that is upgraded with such a rollout open has it too (by reading).
- Cause: sequencer/evaluationmemory.go bounds the undo records of a completion, but the start, which builds none, is not checked against that bound. `completion.endAttempt` only logs and repeats. The bound (222 MiB here) is also below what 40c47cac handles in this control group (260 MB).
- `--control` (2,048 MiB) and `--keys=23000` pass.
- Untried fix: at the start and at `finish`, add up the previous values of the changed keys and refuse what the completion could not hold, as the quotas are checked at the start. Raise an alarm for a failing completion. Better: stream the undo records into the staging instead of holding them. The same gap lets a leader accept an `apply` that it cannot roll back: `leader-accepts-deletion-and-refuses-its-rollback`.

**Test.** The reproducer `finished-rollout-is-too-large-for-its-leader`, which is expected to fail.
