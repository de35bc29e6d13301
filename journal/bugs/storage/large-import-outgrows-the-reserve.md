# After one large import the voters refused puts for good

Found by an independent tester (a model), in the review of [the reserve](../../voter-disk-reserve.md). It was never released.

**How it showed.** Three voters with 300 MiB each committed an import of 180 MiB. Every put then got `overloaded`, also after all keys were deleted and the voters restarted.

**Cause.** The estimate of the next checkpoint counted only the log. Early checkpoints moved the staged fragments into the base, so the estimate fell and the staging went on.
The checkpoint after the commit writes the transaction again as keys. It did not fit, and checkpoints are written in order, so the deletion freed nothing.

**Fix.** The estimate includes the base's staged fragments. The staging therefore pauses while its conversion still fits, and is refused after 10 s.

**A first attempt** refused it with `overloaded`. The client retried for the script's 90 s, and each attempt stopped other puts for 10 s. A transaction that has begun staging now gets `too_large`.

**Not done.** Skipping a checkpoint that does not fit: each is built on the one before it, and all nodes must compute the same.

**Tests.** `TestCheckpointEstimateCoversAStagingInTheBase` fails without the fix, and `TestStagingWaitsForSpaceOnlyForAWhile` has the code. The tester's script passes, also with three imports in a row.
