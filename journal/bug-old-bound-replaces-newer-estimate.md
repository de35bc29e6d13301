# A restarted site can take the age of an isolated voter (open)

**Found by** an independent tester (a model). The third release does the same.

**How it shows.** One voter is isolated for 34 s, and then the others die. A site with `serve-stale-on-start` and a `max-staleness` of 30 s restarts, and reaches that voter. Its state is 4 s old, but it refuses reads
with a staleness of 39 s, and saves that age. No answer is wrong.

**Cause.** The node's own limit uses the estimate only while there is no bound, however old the bound is.

**Why it is open.** No fix was tried, for lack of time. Taking the lower of the two always would let a slow wall clock pass the limit at a running node, so it needs a record of whether the bound is from before the start.

**Test,** expected to fail: `TestOldBoundDoesNotReplaceANewerEstimate`.
