# `--to previous` kept a bad feed after a rollback by the third release's command

**Found by** an independent tester (a model), in [the exact comparison of lifetimes](rollback-takes-conditional-publication-for-repeat.md).

**How it showed.** That command rolled a feed with a `ttl` back to v2, and the pipeline applied v2 again. This release's `--to previous` then restored v2 instead of v1.

**Cause.** That command sends a restored deadline as the remaining time, or keeps a stored one that is within 5 s. The comparison expected the original deadline to the nanosecond, and was not made at all if no `apply` looked like that command's.

**Fix.** An `apply` that follows such a rollback is always compared, and its lifetimes may differ by 5 s for each such rollback.

**Cost.** An `apply` directly after such a rollback that only changes a `ttl` by up to 5 s counts as a repeat.

**Test.** `TestPreviousSkipsEveryRenewalAroundAnUpgrade`. The tester's script passes.
