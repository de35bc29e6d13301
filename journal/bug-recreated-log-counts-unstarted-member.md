# A recreated Raft log made a voter of an added member that never ran

**Found by** an independent tester (a model), in the fix for [a vouch without any Raft log](bug-vouch-without-raft-log.md).

**How it showed.** Five voters had added a sixth member, which never started, and then lost their Raft logs. They needed four vouches instead of three, and afterwards four voters for each write.

**Cause.** The store listed learners among the voters, without a mark.

**Fix.** The leader records which members count toward no majority, and those stay learners. A learner that replaces a voter counts as that voter did.

**Failed attempt.** The first fix took a member for a learner if no leader had recorded its key. That missed an added learner that had already connected.

**Cost.** The record of the voters has a new field, which earlier releases ignore, and their leaders remove.

**Tests.** `TestVouchWithoutARaftLogDoesNotCountAMemberThatNeverRan`, `TestConnectedLearnerIsRecordedAsALearner`.
