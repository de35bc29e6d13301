# A voter stays trusted after its addition is lost (open)

**Found by** an independent tester (a model).

**How it shows.** A voter with a new name is added, and a vouch, or a restore without a later state that lists it, loses that change. The voter is no member, stops voting and raises an alarm.
But it replicates, its key can sign blocks, and `member remove` does not know its name. No write is lost, and no read is wrong.

**Cause.** Nodes accept every certificate of the authority that no record revokes, and the new history has no record of that name.

**Why it is open.** No fix was built. Two were considered, and each can cost data:

- Every node refuses a voter that is no member and whose certificate predates the history. Such voters can be a majority of the lost history. Nobody would answer them, and their addresses
  are unknown, so they [would acknowledge writes for good](bug-restore-keeps-dropped-voters-trusted.md).
- The leader revokes such a voter when it connects. It would then neither save its lost writes nor return its lost revocations, which it does only after following the new history.
  The leader would have to wait for both, and would still miss a voter that never connects.

**Test,** expected to fail: `TestVouchThatLosesAnAdditionRevokesTheVoter`.
