# After a scope was widened, tokens in use were refused on the new prefix

**Found by** an independent tester (a model).

**How it showed.** A token had been used at a scoped follower. `site add --prefix` then added a prefix on which the token has rights. Reads and writes there got `forbidden` until the follower restarted.

**Cause.** A scoped follower's copy of a token has only the prefixes within the scope. The service computed a caller's grants once, and kept the caller in its cache and in open connections. The wider record has the same indexes, so nothing replaced them.

**Fix.** A caller that was loaded from a scoped state compares the store's scope at each use of its grants, and adds the rights of the new record. Clearing the cache would have missed open connections. Replacing the grants, instead of adding to them, would have raced with a read of the previous view.

**Cost.** A few atomic loads for each check of rights at a scoped follower, and one comparison elsewhere.

**Test.** `TestTokenInUseGainsItsRightsInAWiderScope`, for a further prefix and for every key, over HTTP and on an open Redis connection. It fails without the fix.
