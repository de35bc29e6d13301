# An evaluation read up to 128 MiB of values ahead, outside its reservation

**Found by** a model, in the peaks of `TestNoRequestAtItsLimitStopsASmallLeader`: 251 to 305 of its 320 MiB.

**How it showed.** Logging the peak of each request showed about 230 MiB, the collector's goal, for all but the refused replacement and deletion of seven values of 16 MiB. Those reached 294.

**Cause.** A scan of an evaluation reads eight batches ahead. A batch ends at 128 KiB, but only after its last value, which is decoded and can have 16 MiB. The returned batches also kept their values reachable.

**Fix.** Nothing is read beyond a batch of 1 MiB until the caller has finished it.

**Cost.** Values of 1 MiB or more are no longer decoded beside the evaluation. The test peaked at 243 and 258 MiB in two runs.

**Test.** `TestScanAheadHoldsOneLargeValue`.

**Wrong guess.** I expected the Raft log and the checkpoint. At the peak the store's layers had only 9 MB.
