# A recreated Raft log counts a member that never ran, after a leader of an earlier release

**Found by** an independent tester (a model).

**How it shows.** A leader of the previous release adds a sixth member, which never starts. All five voters lose their Raft logs. Three vouches elect no leader. After a fourth, the added member is
listed as a voter, and three voters commit no write. No data is lost.

**Cause.** A regression from replacing the check of `VoterKeys` by `VoterSet.AddedLearners`, which such a leader does not record.

**Partial fix.** If exactly one of an even number of recorded voters has no key in `VoterKeys`, it is taken for a learner. That is safe even if it was promoted, because the two lists differ by one voter.
It covers a fleet in which this release has led before, which was the regression. `TestOnlyMemberWithoutAKeyIsALearnerIfTheirNumberIsEven` covers the rule.

**Outcome.** Releases without `AddedLearners` can no longer join a fleet, so the partial fix was removed. An upgrade with a stop from such a release must finish its member changes first.
