# A vouch for a member without a Raft ID did not count

**Found by** an independent tester (a model), and the second case by a developer.

**How it showed.** No leader was elected, and no data was lost, in two cases:

- Four voters had added a fifth member. Two voters were lost. The other three members lost their Raft logs, and were vouched for. That was a regression from recording `VoterSet.AddedLearners`.
- The vouched majority needed a replacement that had never reached a leader.

**Cause.** Only a leader assigned an ID, and `promoteVouchedLearners` skipped a member without one.

**Fix.** Such a member takes part under an ID that every voter derives from its name and retired ID, but only while it is vouched for. It differs from the retired ID, which must never vote.
A member that never ran is not vouched for, so it does not count. Of several added learners, one with an ID is preferred, since it may have been a voter before.

**Tests.** `TestVouchWithoutLogsForAConnectedLearner` and `TestVouchForAReplacementThatNeverReachedALeader` were expected failures.
