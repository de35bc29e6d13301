# Embedded lookups allocated under an override

**Found by** an independent tester (a model).

**How it showed.** Each `MatchCIDR` and `MatchPrefix` under an overlay allocated once.

**Cause.** The site's reader has two words, and escaped to the heap as an interface.

**Fix.** It comes from a pool.

**Cost.** A pool operation instead of the allocation.

**Test.** `TestLookupsUnderAnOverrideDoNotAllocate`.
