# A repeated narrowing granted a prefix

**Found by** an independent tester (a model) of the [receipts for scopes](vouch-loses-narrowed-scope.md), which had caused it. A vouch lost a wrong change from `routes/` to `secrets/` and its correction. The leader repeated only the first.

**Cause.** The repetition replaced the site's prefixes by those of the receipt.

**Fix.** It keeps the keys that both have. If they have none, nothing is repeated, because an entry without a prefix means every key.

A [second lost narrowing](vouch-repeats-only-first-narrowing.md) was still dropped.

**Test.** `TestRepeatedScopeGrantsNoPrefix`.
