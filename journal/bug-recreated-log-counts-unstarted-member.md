# A recreated Raft log made a voter of an added member that never ran

**Found by** an independent tester (a model), in the fix for [a vouch without any Raft log](bug-vouch-without-raft-log.md).

**How it showed.** Five voters had added a sixth member, which never started, and then lost their Raft logs. They needed four vouches instead of three, and afterwards four voters for each write.

**Cause.** The store lists learners among the voters, without a mark.

**Fix.** A member that is no founder, and whose key no leader has recorded, stays a learner.

**Limit.** An added learner that had already connected becomes a voter in a recreated log. Start it, or remove it once writes have resumed.

**Test.** `TestVouchWithoutARaftLogDoesNotCountAMemberThatNeverRan`.
