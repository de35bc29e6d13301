# `--to previous` kept a bad feed that was renewed after an upgrade

**Found by** an independent tester (a model).

**How it showed.** The third release applied a good and then a bad feed with `--ttl`. After the upgrade and one renewal, `rollback --to previous` restored the bad feed.

**Cause.** A renewal was recognized by a digest that the versions of the third release lack.

**Still open.** A [comparison of consecutive versions](bug-rollback-previous-keeps-reapplied-bad-file.md) needed no digest, but caused worse bugs and was removed. The bug ends with the first changed feed after the upgrade.

**Test.** `TestPreviousSkipsRenewalsOfAVersionWithoutADigest` is expected to fail.
