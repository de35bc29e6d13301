# A new scoped follower canceled an etcd watch at the current revision

**Found by** an independent tester (a model).

**How it showed.** In an idle cluster, a watch from the revision of the follower's snapshot got `compact_revision`.

**Cause.** That snapshot is the upstream's newest view, and no event can be read from a state.

**Fix.** Partly fixed. The store keeps the view before its newest index. An empty follower gets that, and the last index as a block. It still gets the newest view if that index commits a large transaction, or if the upstream no longer has the earlier one. So does a follower that already has a state, which must not go back.

**Cost.** One pointer store for each block that takes an index.

**Rejected.** The earlier view before a large transaction: a narrow link would carry both states. A view from `AcquireAt`: it has no sequence, hash or open stagings from which the log could continue.

**Test.** `TestScopedFollowerServesAWatchAtTheRevisionOfItsCopy`. `TestScopedFollowerServesAWatchAtALargeTransactionThatItHasCopied` is expected to fail.
