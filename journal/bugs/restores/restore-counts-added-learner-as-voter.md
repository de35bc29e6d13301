# A restore counted a learner that had never run toward the majority

**Found by** an independent tester (a model).

**How it showed.** Five voters had an added learner. After a restore, writes stopped with three of the five: "3 of 6 voters reachable, 4 needed".

**Cause.** The plan took every member as a founder, and ignored `AddedLearners`.

**Fix.** Without `--voters`, the plan leaves such a learner out and revokes it, as it does any voter that it drops. It prints that name under "Revoked voters".

**Cost.** The operator adds the learner again. It still counts among the former voters that must have stopped. The tester's script expected the learner to stay listed, so its copy repeats `member add` after the restore.

**Test.** `TestPlanLeavesOutAnAddedLearner`.
