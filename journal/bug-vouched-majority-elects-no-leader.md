# A vouched majority can fail to elect a leader (open)

**Found by** an independent tester (a model), and the third case by a developer.

**How it shows.** No leader is elected in three cases. Nothing more is lost. No fix was built, for the reasons below.

| Case | Cause | Why it is open | Remedy |
|---|---|---|---|
| A vouched voter has missed a history. | `followHistory` drops the vouch with the outdated log. | The voter cannot tell whether its vouch predates that history. Keeping an old one would let it start another history, and lose writes, without the operator's consent. | Vouch again. |
| The vouched voters have no Raft log, and a voter of an earlier release runs with one. | `canRecreateLog` defers to that log, whose voter rejects vouched messages. | That log may hold acknowledged writes that no store has. | Upgrade that voter, or stop it. |
| The majority needs a replacement that has never reached a leader. | It has no Raft ID, and only a leader assigns one. | Candidates would have to agree on an ID without a commit. | Restore. |

**Tests,** expected to fail: `TestVouchForAVoterThatMissedAHistory`, `TestVouchWithoutLogsBesideAVoterOfAnEarlierRelease`, `TestVouchForAReplacementThatNeverReachedALeader`.
