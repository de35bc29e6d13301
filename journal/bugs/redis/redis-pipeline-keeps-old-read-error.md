# A Redis pipeline kept getting `too_stale` from a site that was current again

**Found by** an independent tester (a model), in [the fix for pipelines at a stale site](redis-writes-fail-only-in-pipeline.md).

**How it showed.** A cut-off site received 200 pairs of `SETNX` and `EXPIRE`, and then recovered. 51 of the `EXPIRE`s failed, the last 2.7 s after the recovery.

**Cause.** After one failed read, no batch of the flush waited for the local state again.

**Fix.** They wait again once the node has applied the connection's last write, which each pause of the flush checks.

**Second fix.** Commands before that pause, for up to half a second, still got the earlier error. Now a command that needs the local state also waits again if the node is readable and at most 1 s stale.

**Tests.** `TestPipelineWaitsForTheLocalStateAgainOnceTheNodeHasCaughtUp` and `TestOnlyACurrentNodeClearsTheReadErrorBetweenPauses`.
