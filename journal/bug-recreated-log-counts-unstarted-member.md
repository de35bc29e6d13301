# A recreated Raft log counts a member that never ran, after a leader of an earlier release (open)

**Found by** an independent tester (a model).

**How it shows.** A leader of the previous release adds a sixth member, which never starts. All five voters lose their Raft logs. Three vouches elect no leader. After a fourth, the added member is
listed as a voter, and three voters commit no write. No data is lost.

**Cause.** A regression from replacing the check of `VoterKeys` by `VoterSet.AddedLearners`, which such a leader does not record.

**Why it is open.** No fix was built. By the code, a fallback to `VoterKeys` would take a voter that such a leader has promoted for a learner, and so could count too small a majority.

**Test,** expected to fail: `TestVouchWithoutLogsAfterAnEarlierReleaseAddedALearner`.
