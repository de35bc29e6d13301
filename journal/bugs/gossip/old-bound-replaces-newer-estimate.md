# A restarted site can take the age of an isolated voter

**Found by** an independent tester (a model). The third release does the same.

**How it showed.** One voter is isolated for 34 s, and then the others die. A site with `serve-stale-on-start` and a `max-staleness` of 30 s restarts, and reaches that voter. Its state is 4 s old, but it refuses reads
with a staleness of 39 s, and saves that age. No answer is wrong.

**Cause.** The node's own limit used the estimate only while there was no bound, however old the bound was.

**Fix.** The node keeps its estimate until it has a bound from after its start. Meanwhile its own limit and its record take the lower of the two. The reported bound and a request's `max_staleness` never use the estimate.
So a site that reaches an isolated voter depends on wall clocks exactly as much as one that reaches no voter.

**Rejected.**

- Always taking the lower of the two would let a slow wall clock pass the limit at a running node.
- Comparing the bound with the uptime at each read does the same after a suspend, or once the drift margin has accumulated. So the first confirmation sets a flag, which a handover passes on.

**Tests.** `TestOldBoundDoesNotReplaceANewerEstimate`, `TestRecordKeepsTheLowerOfEstimateAndOldBound`, `TestBoundFromAfterTheStartSupersedesTheEstimatePermanently` and `TestHandoverKeepsTheEstimateOnlyAtAnUnconfirmedNode`.
