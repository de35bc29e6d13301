# `--to previous` kept a bad feed that was renewed after an upgrade

**Found by** an independent tester (a model).

**How it showed.** The third release applied a good and then a bad feed with `--ttl`. After the upgrade and one renewal, `rollback --to previous` restored the bad feed.

**Cause.** A renewal was recognized by a digest that the versions of the third release lack.

**Failed attempt.** A [comparison of consecutive versions](bug-rollback-previous-keeps-reapplied-bad-file.md) at the rollback needed no digest, but caused worse bugs and was removed.

**Fix.** If the preceding `apply` has no digest, the renewal compares each entry with the stored one. The values must be equal, and the lifetimes, counted from each version's time, must agree within 1%.

**Still open.** A renewal that the third release itself committed stays a version, as it was there. So does one whose earlier entries had already expired, because nothing records them.

**Tests.** `TestPreviousSkipsRenewalsOfAVersionWithoutADigest`. `TestPreviousSkipsEveryRenewalAroundAnUpgrade` is expected to fail.
