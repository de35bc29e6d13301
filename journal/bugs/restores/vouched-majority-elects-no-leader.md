# A vouched majority elected no leader beside a voter of an earlier release

**Found by** an independent tester (a model).

**How it showed.** The vouched voters had no Raft log, and a voter of an earlier release ran with one. No leader was elected until that voter was upgraded or stopped.

**Cause.** `canRecreateLog` defers to that log, which may hold acknowledged writes that no store has. Its voter rejects vouched votes, so it could not win.

**Fix.** A vouched voter with an empty log that has had no leader for `logRecreationDelay` fetches the newest reachable log, as one does that withholds its vote. Earlier releases answer that request.
The vouched voters then elect one of themselves, with those writes.

**Cost.** Such a vouch takes 10 s longer than one beside an upgraded voter.

Two further cases are fixed: [a member without an ID](recreated-log-ignores-vouched-learner.md), and [a voter that has missed a history](vouch-dropped-after-missed-history.md).
[One is open](recreated-log-counts-unstarted-member.md).

**Test.** `TestVouchWithoutLogsBesideAVoterOfAnEarlierRelease` was an expected failure. On real processes with the previous release, no write committed in 50 s without the fix.
