# A leader can refuse the rollback of a deletion that it accepted

**Found by** an independent tester (a model). **Not fixed yet.**

- A regression from 40c47cac, which rolls back in the same control group and survives.
- Steps: a voter in a control group of 512 MiB (run with `ISOLATE_TMPDIR` on a disk). A rule set has grown to 20,000 values of 10 KB through imports that each fit. A truncated feed of 10 keys is applied, and commits. Then `rollback --to INDEX`.
- Expected: the rollback commits, or the leader refuses the change that it cannot undo. Got: `too_large: ... change the keys in parts, or give the voters more memory`. A rollback has no parts, so every site keeps the truncated rule set until the voters are resized.
- With 1,024 MiB and 900,000 keys of 200 bytes (`--limit-mib=1024 --keys=900000 --value-size=200 --parts=6`) both binaries accept the apply and fail the rollback.
- Promise: ownership.md, Kept versions (a rollback reaches the last 20 applied versions and any index of the log). api.md names the new limit, but not that it is lower for undoing a change than for making it. The journal met this case ("admitted a version ... and then refused its rollback") and tuned a constant for one shape of data.
- Cause: sequencer/evaluationmemory.go and policy/resolver.go. The apply counts its undo records and 96 bytes for each deletion. Its rollback counts the target's values, and a copy of each with 256 bytes more, against the same bound.
- `--control` (2,048 MiB) and `--keys=12000` pass.
- Untried fix: stage a rollback's puts straight from the undo records, without holding them. Until then, charge each change of a rule set what its rollback would take, so that the change is refused instead.

**Test.** The reproducer `leader-accepts-deletion-and-refuses-its-rollback`, which is expected to fail.
