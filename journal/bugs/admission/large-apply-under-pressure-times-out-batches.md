# During the largest apply, another token's batches timed out

**Found by** an independent tester (a model). It was a regression from 40c47cac.

**How it showed.** While 1,000,000 keys were replaced at a leader of 1,800 MiB, 7 of 47 batches of 1,000 small puts got `outcome_unknown`.

**Cause.** The apply put the leader under memory pressure, which lowers the ceiling of all large reservations to a sixteenth of the limit. The apply's own reservation exceeded that, so no forwarded write over 256 KiB got one. Its wait was also as long as the client's timeout.

**Fix.** Under pressure, what the last tiers already hold does not count against that floor. They still admit nothing new. The wait is 4 s, so that the client gets `overloaded`.

**Cost.** Under pressure, smaller requests can take a sixteenth of the limit beside a large one.

**Test.** `TestLargeTransactionLeavesTheFloorToSmallerOnes`. In the tester's script none of 54 batches failed, and the slowest took 0.3 s.
