# `--to previous` went back two versions, or refused, for publications over HTTP

**Found by** an independent tester (a model), in [the fix for the third release's command](rollback-previous-keeps-bad-feed-across-upgrade.md).

**How it showed.** A program published three versions without `confirmed`. If the third moved an `expires_at` from 365 to 362 days, the rollback restored the first. If it replaced an expired entry, the exit code was 3.

**Cause.** Every publication without an intent counted as one of that command, so an approximate comparison overruled the exact digests.

**Fix.** Only a request that the command can have made from a file with an `expires_at` counts: it has `not_published_since`, names no deadline, and is not complete or has a `ttl` with a fraction of a millisecond.
[A program that sends the same](rollback-takes-conditional-publication-for-repeat.md) is still affected.

**Cost.** If every remaining time in a complete publication of that command is by chance a whole number of milliseconds, its repeat counts as a version.

**Test.** `TestOnlyARequestLikeTheEarlierCommandsMayShiftDeadlines`.
