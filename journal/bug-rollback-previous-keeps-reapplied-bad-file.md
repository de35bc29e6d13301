# `--to previous` kept a bad file that was applied again over a manual fix

**Found by** an independent tester (a model).

**How it showed.** Automation applied a bad file again after a `put` had fixed it. `rollback --to previous --freeze` changed no key, and froze the bad rules.

**Cause.** A repeat was recognized only at its commit, from what it changed. An `apply` that reverts an edit changes keys, although its result is the preceding version.

**Fix.** The rollback compares the rule sets of consecutive applied versions from their undo records, and skips a version with the same keys, values and lifetimes as the preceding one.
A version that deleted a temporary block or a nested key is not skipped, because `previous` must be able to undo that alone.

**Rejected.** Removing the flag that a commit stores: the records lack the keys that have expired, and the predecessor of the oldest kept version.

**Still open.** An `apply` that reverts an edit and also renews entries that had already expired still counts as a version. The records cannot tell those entries from new ones with an `expires_at`.
`TestPreviousSkipsAnApplyThatRevertsAnEditAndRenewsExpiredKeys` is expected to fail.

**Cost.** A rollback scans the prefix up to once more for each pair of versions that it compares. That was not measured.

**Tests.** `TestPreviousSkipsAnApplyThatOnlyRevertsEdits`. The model of `TestConcurrentCommandsMatchASerialOrder` has the new rule.
One of 40 seeds failed on the first attempt: the model did not count an `apply` as a repeat of the rollback before it, although the rule sets were equal.
The model and the comparison now both accept that case even if the restored version had other `ttl` entries.
