# The cluster's time can lag if the other voters stop while one catches up (open)

**Found by** a developer (a model), by reading, while fixing [the time after a restart](old-blocks-set-cluster-time-back.md). It was not shown on separate processes.

**How it shows.** A voter whose last block is an hour old, and of the term of the leader that it follows, reports a time that is an hour behind. If the others then stop,
the next leader can take that time. It never precedes the last block, so it lags by at most the outage. Expiry is late, never early.

**Cause.** `isLogLive` checks the term of the last block, but not that the store has reached the leader's commit.

**Not attempted.** That check could be added. A voter that fails it would fall back on the wall clocks, which can end an `expires_at` early, so it needs the fault scenarios of the clocks.

**Test.** `TestVoterThatIsCatchingUpDoesNotAdoptAnOldBlockTime` is expected to fail.
