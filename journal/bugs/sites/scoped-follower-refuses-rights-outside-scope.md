# A scoped follower refused tokens and writes that were valid outside its scope

**Found by** an independent tester (a model).

**How it showed.** A token without a right in the scope got `unauthenticated`, which ends a client's failover. One that could write only elsewhere was called read-only, and Redis answered `NOPERM`.

**Cause.** The follower took its narrowed copy of the tokens for complete.

**Fix.** It asks its upstream about an unknown token, and answers a valid one with `not_stored`. Its copy of a token says whether that may write elsewhere, and the leader then decides. Passing on every write was rejected, because a read-only token could then fill the site's link.

**Cost.** One more call for an unknown token, at most 20 a second. Beyond that, or without an upstream, the answer is still `unauthenticated`. A copy from the previous release lacks the flag until a rotation or a snapshot.

**Test.** `TestScopedFollowerPassesOnAWriteOutsideItsScope` and `TestClientFailsOverFromAScopedFollowerThatLacksItsToken`.
