# A vouched majority can fail to elect a leader (open)

**Found by** an independent tester (a model).

**How it shows.** The vouched voters have no Raft log, and a voter of an earlier release runs with one. No leader is elected until that voter is upgraded or stopped. Nothing more is lost.

**Cause.** `canRecreateLog` defers to that log, whose voter rejects vouched messages.

**Why it is open.** That log may hold acknowledged writes that no store has, so going on without it would lose them. Only the operator may decide that, by stopping the voter.

Two further cases are fixed: [a member without an ID](bug-recreated-log-ignores-vouched-learner.md), and [a voter that has missed a history](bug-vouch-dropped-after-missed-history.md).

**Test,** expected to fail: `TestVouchWithoutLogsBesideAVoterOfAnEarlierRelease`.
