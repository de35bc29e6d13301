# An upstream sent 2 GiB of checkpoint copies in a minute, where the manual says 1

**Found by** an independent tester (a model), by reading.

**Cause.** The budget was a token bucket of 1 GiB that refilled in a minute, so one minute had both.

**Fix.** The upstream adds up the copies that it has started in the last minute.

**Cost.** At the rated load checkpoints are 50 to 60 s apart, so two can share one budget. Where one takes over 512 MiB for all followers, fewer of them copy than before. That was not measured.

**Test.** `TestCopyBudgetHoldsInEachPeriod`. It calls the new function, so it was not run against the bucket.
