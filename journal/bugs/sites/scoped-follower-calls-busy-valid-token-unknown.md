# A busy or cut-off scoped follower called a valid token unknown

**Found by** an independent tester (a model).

**How it showed.** At 90 reads a second with a token that has no right in the scope, 366 of 500 got 401, which ends a client's failover.

**Cause.** The follower asks its upstream about at most 20 tokens a second, and took each further one for invalid.

**Fix.** It answers `unauthenticated` only if its upstream does, or if its own copy of the token has expired. Otherwise the answer is `not_stored`.

**Cost.** A wrong or revoked token can get `not_stored` there. It is refused either way.

**Test.** `TestScopedFollowerCallsATokenUnknownOnlyIfItsUpstreamDoes`.
