# `--to previous` kept a bad feed that was renewed after an upgrade

**Found by** an independent tester (a model).

**How it showed.** The third release applied a good and then a bad feed with `--ttl`. After the upgrade and one renewal, `rollback --to previous` restored the bad feed.

**Cause.** A renewal was recognized by a digest that the versions of the third release lack.

**Fix.** The [comparison of consecutive versions](bug-rollback-previous-keeps-reapplied-bad-file.md) needs no digest. It takes a key's `ttl` from its deadline and the time of its version,
so it also skips renewals from before the upgrade.

**Limit.** Without a digest, two values of `ttl` count as equal if they differ by at most a tenth and at most `maxCommitDelay`. A renewal of keys that had already expired is not recognized.

**Test.** `TestPreviousSkipsRenewalsOfAVersionWithoutADigest`.
