# A scoped follower refused a backup token

**Found by** an independent tester (a model).

**How it showed.** `epilog backup` got `not_stored` with a `--backup` token, although the same request of an administrator was relayed.

**Cause.** The follower receives no token without a right in its scope, and the relay came after the authorization.

**Fix.** Once its upstream has confirmed the token, a request for a backup or an archive is relayed with it.

**Cost.** None.

**Test.** `TestScopedFollowerCallsATokenUnknownOnlyIfItsUpstreamDoes`.
