# A reload or `verify` during a copy suspended the next ten

**Found by** an independent tester (a model), by reading.

**Cause.** Both end a running copy, because they wait for the checkpoint. That counted as a failed transfer.

**Fix.** The cancellation has a cause, which suspends nothing. It has no cost.

**Test.** `TestStalledCopyEndsWhenTheCheckpointIsNeeded` now checks that too.
