# Without a Raft log, a vouch for a connected learner does not count (open)

**Found by** an independent tester (a model).

**How it shows.** Four voters have added a fifth member, which is still downloading. Two voters are lost. The other three members lose their Raft logs, are vouched for, and elect no leader.
No data is lost. A vouch for a third voter, or a restore, ends the outage.

**Cause.** A regression from recording `VoterSet.AddedLearners`. `ReportRecordedMembers` gives those members no ID, and `promoteVouchedLearners` skips a member without one.

**Why it is open.** No fix was built. The store does not record whether a learner had an ID, so a fix would also give one to a member that never ran. There was no time to test that change to the quorum.

**Test,** expected to fail: `TestVouchWithoutLogsForAConnectedLearner`.
