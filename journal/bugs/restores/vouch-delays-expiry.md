# The outage before a vouch did not count toward a ttl

**Found by** a developer, as a cost of [an earlier fix](../time/clock-steps-count-only-for-expiry.md).

**How it showed.** After a vouch, every key outlived its `ttl` by the whole outage, although the surviving hosts had kept running.

**Cause.** A new leader proves the age of the log's last block. That was the first block of the branch, which had just been sealed, and had the time of the last block before the outage.

**Fix.** The vouched leader proves the age of that last block, from its own boot clock or a peer's, and gives the branch a time that much later. The age is a lower bound, so no key expires early.
It is limited to the age by the wall clock.

**Limit.** Without a voter that has kept its boot and its data directory, and has applied a block of the last term, nothing proves the outage. Expiry is then late, as
[after a reboot of every host](../time/wall-clocks-expire-keys-early.md). Sites' clocks are not used, since a replica's key could then expire keys early.

**Test.** `TestOutageThatAVouchEndsDoesNotDelayExpiry` failed without the fix.
