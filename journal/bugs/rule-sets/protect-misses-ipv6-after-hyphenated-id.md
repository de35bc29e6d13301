# A guard missed an IPv6 address after a hyphenated ID

**Found by** an independent tester (a model) of the fix for [hyphenated words](protect-misses-ipv6-after-hyphenated-word.md), which had caused it. `deny/tenant-3f2a:2001:db8::1` passed `--protect 2001:db8::/32`.

**Cause.** The longer reading had replaced the shorter one, and both are addresses that a client could have.

**Fix.** The guard checks both.

**Test.** `TestOnlyAnAddressAfterAWordHasOtherReadings`.
