# A vouch for a rejoining learner elected no leader

**Found by** an independent tester (a model).

**How it showed.** Two of five voters lost their disks and were admitted as learners. A third voter was lost during their download. After a vouch for all four survivors, no leader was elected. Nothing was lost.

**Cause.** A vouched learner kept its new ID, whose vote did not count, while its retired ID counted toward the size of a majority. Only a leader could promote it.

**Fix.** A candidate counts each vouched learner in place of its retired ID, and the branch lists it as a voter. Such a learner may campaign, since its log may be the longest.
A candidate that is not vouched becomes so before it counts that vote, so the old history is never extended.

**Failed attempt.** Counting only learners with a retired ID failed 6 of 200 seeds, in which the voter was lost between the two steps of a promotion. With an even number of voters, one such learner now counts too.

**Limit.** A member that was added or named as a replacement, and has never reached a leader, has no ID, so [a vouch for it has no effect](vouched-majority-elects-no-leader.md).

**Tests.** `TestVouchForALearnerRestoresMajority`, `TestNeedlessVouchForALearnerKeepsTheHistory`, `TestRandomFaultsDuringAVouchForLearners`.
