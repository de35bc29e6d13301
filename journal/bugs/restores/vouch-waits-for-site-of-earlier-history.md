# A vouch waited if only sites had a state, of an earlier history

**Found by** a developer (a model), as the rest of [an earlier bug](vouch-waits-with-states-of-earlier-history.md).

**How it showed.** The only voter kept its Raft log and lost its store, and the only site had missed the last vouch. A second vouch never finished.

**Causes.** There were three, and each hid the next.

1. The Raft log told catch-up of the later history, and it fetches no earlier one.
2. The site had heard of that history too, and so offered no log.
3. With the site's state, the leader could not apply its own Raft log, counted that as a failing store, and resigned. The model in the tests of consensus has no such failure.

**Fix.** Once a search has asked every peer, it fetches the newest history of which a peer has a state. A superseded node offers its applied log to a search. A gap before the compacted log does not count against a vouched leader.

**Cost.** As before, the vouch first waits 30 s for the later history, and saves its transactions. The site needs this release.

**Tests.** `TestOnlyASearchFetchesTheStateOfAnEarlierHistory` and `TestVouchedLeaderBranchesBeforeItsLogIfItsStoreFailsOnlyAtAGap`.
