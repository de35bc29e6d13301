# A voter that had missed a history dropped its vouch

**Found by** an independent tester (a model).

**How it showed.** A voter was down during a vouch. After another loss it was vouched for, and no leader was elected until it was vouched for again. No data was lost.

**Cause.** `followHistory` dropped the vouch with the outdated log, since the vouch might predate that history. A voter without a log, or whose store already showed that history, kept it.

**Fix.** The voter keeps the vouch unless it has begun to vote in the old history since its start. An old vouch loses no write: taking part in the new history would have reset the witness,
so the voter has acknowledged nothing there, and its empty log is complete.

**Cost.** If such a voter starts while the intact ones lack a majority, they start one more history with it instead of waiting.

**Tests.** `TestVouchForAVoterThatMissedAHistory` was an expected failure. `TestVoterThatMissesTheBranchOfItsVouchDropsTheVouch` covers the other case.
