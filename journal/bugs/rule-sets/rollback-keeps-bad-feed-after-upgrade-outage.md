# `--to previous` kept a feed of the third release after a long clock step

**Found by** an independent tester (a model).

**How it showed.** All voters stopped for 15 s to upgrade. After a rollback to v2 and an apply of v2's file, `--to previous` kept v2.
The same happened after an outage of this release's voters if the third release's command made one of the versions.

**Cause.** The comparison of such versions allows 5 s between two deadlines, but the rollback had added the step to one. For a `ttl` it assumed
that the rollback had added the step, which the third release's command does not do.

**Fix.** It accepts a restored deadline both with and without the steps between the restored version and the rollback.

**Cost.** Among such versions, an apply that only moves restored deadlines by those steps, give or take 5 s, is taken for a repeat.
Steps before the restored version [are not covered](rollback-stays-on-feed-with-mixed-delays.md).

**Test.** `TestPreviousSkipsARepeatOfARollbackAfterALongClockStep`. The tester's script passes.
