# A voter whose store lagged led, and writes stopped

An independent tester (a model) found it, by slowing each write call of one voter. As a follower it received a transfer, and refused writes for over 45 s. As the leader it kept leading while four of five writes failed.

**Cause.** A write is answered once the leader's store has applied it, but fitness to lead looked only at the Raft log, and at a store that made no progress at all.

**Fix.** Each voter times how long its store takes to reach a committed position. Above 1 s it campaigns last and is no successor. Above 2 s a leader transfers to a voter that keeps up.

**Rejected.** The fixed campaign delay of an impaired voter would lengthen every election under a load that slows all stores alike.

**Tests.** `TestVoterWithLaggingStoreDoesNotSucceedTheLeader`, `TestLeaderWithLaggingStoreHandsOverOnlyToAFasterOne`.
