# The leader admitted transactions that a smaller voter could not hold

**Found by** an independent tester (a model).

**How it showed.** With a leader of 3 GiB, an apply of 990,000 keys killed a voter of 192 MiB. A rollout that a large leader had started could also be too large for the next leader to complete.

**Cause.** The leader knew only its own limit.

**Fix.** [Each voter polls the others' limits](../../smallest-voter.md), and the leader admits by the smallest.

**Cost.** One small voter bounds the keys of a transaction, and the size of a rollout, for the whole cluster. The refusal names it. Each voter makes one more call a second to each other. The voter of 192 MiB survived two applies of 390,000 keys, just below the bound.

**Tests.** `TestLeaderAdmitsOnlyWhatTheSmallestVoterCanHold`, `TestSmallestVoterIsKeptWhileSilentAndForgottenWhenRemoved`, `TestLeaderLearnsTheLimitOfASmallerVoter`.
