# A scoped follower answered a relayed read with its upstream's site

**Found by** an independent tester (a model).

**How it showed.** `list --index N` at a scoped follower, for an index before its snapshot, showed the upstream's overrides and not the follower's. After any relayed read, such as `ListGuards`, the Go client took the upstream's site for its own, and watched that.

**Cause.** The relay passed the request on without a site, or with the question `Epilog-Site: ?`. The upstream answered both for itself.

**Fix.** The relay names the site that the follower would have served to that caller, on every route. A site that the request or its token names is left alone.

**Cost.** None. A past read that only a kept version can answer now fails with `compacted` if the site may have had an overlay, as it does at a replica.

**Test.** `TestScopedFollowerRelaysReadsForItsOwnSite`, at a scoped follower and at one below it. It fails without the fix.
`TestFollowersAnswerEveryReadAsAReplicaOfTheirSiteDoes` sends the reads of HTTP, Redis and etcd to a replica, a full follower and a scoped one, before and after a change of scope, and requires equal answers or `not_stored`. It lists the GET routes against the API's description. It sends no writes.
