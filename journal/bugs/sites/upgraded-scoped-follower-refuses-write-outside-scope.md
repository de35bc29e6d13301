# An upgraded scoped follower refused a permitted write outside its scope

**Found by** an independent tester (a model).

**How it showed.** A token that reads the scope and writes elsewhere was called read-only, unless the follower had started empty.

**Cause.** Its copy from 40c47cac lacked the mark for writes outside the scope, and nothing sent it again.

**Fix.** The mark has the opposite sense: it says that the copy has all rights to write. Without it the leader decides. A scoped upstream passes the mark on, but never adds it.

**Cost.** A read-only token in a copy from 40c47cac is refused by the upstream, after the follower has read its request.

**Test.** `TestScopedFollowerCallsATokenReadOnlyOnlyIfItsCopySaysSo`, `TestScopedUpstreamDoesNotCompleteTheRightsOfAFilteredToken`.
