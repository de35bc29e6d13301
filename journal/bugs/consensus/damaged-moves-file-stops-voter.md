# A damaged `voter-moves.json` stopped the voter at every start

**Found by** an independent tester (a model).

**How it showed.** The file was truncated while a move was open. The voter exited with the parse error at each start.

**Cause.** The file holds a promise to exclude a process, so ignoring it is unsafe, and the start knew no other answer.

**Fix.** It counts as a damaged log: the voter revokes its ID in the witness, removes the file, and rejoins.
Excluding every voter until the others confirm its address was considered. It deadlocks if the members change meanwhile, because the voter then hears nobody.

**Cost.** None in normal operation.

**Tests.** `TestVoterWithADamagedMovesFileRejoins` on real processes, and `TestDamagedMovesFileIsRemovedOnlyAfterTheIDIsRevoked`.
