# `replace_prefix` rewrote equal expiring keys

**Found by** an independent tester (a model).

**How it showed.** A feed with `expires_at` that was sent again gave each key a new index and an event.

**Cause.** Any deadline counted as a renewal.

**Fix.** Only a `ttl` does. Otherwise equal attributes and bytes leave the key alone.

**Cost.** None.

**Test.** `TestReplacementKeepsAKeyWithAnEqualDeadline`. `TestReplacementEqualsAPrefixDeleteButKeepsEqualKeys` expected the rewrite, and now expects none.
