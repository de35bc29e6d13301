# One token's slow uploads kept out the writes of all others

Found by an independent tester (a model).

Four uploads of 16 MiB at 256 KiB/s filled their cell of the memory budget, and another token's 300 puts were refused.

**Cause.** A cell had one queue and no share for each token.

**Fix.** The old capacity of a cell is now what one token may take, and all together may take a quarter more. A reservation queues for its token's share first, so a token at its limit stands in nobody's way.
Reserving as the bytes arrive was the alternative. Uploads that slow down near their end would defeat it.

**Tests.** `TestOneTokenLeavesRoomInEachTier`, `TestSlowUploadsLeaveRoomForOtherTokens`, `TestAnonymousReadsDoNotRefuseATokensReply`.

**Cost.** A quarter more memory at worst, and a second mutex for each reservation. Two tokens together can still fill a cell.
