# At a stale site, some Redis writes failed only in a pipeline

**Found by** an independent tester (a model).

**How it showed.** At a site beyond `--max-staleness`, or just behind the connection's last write, pipelined `SET NX`, `SET XX` and `SADD` were refused, and `SREM` was applied but got
`outcome_unknown`. Sent one by one, all succeeded.

**Cause.** Alone, their reply follows from the leader's result. In a shared commit it needs the local state: before the commit, or for the count of a delete, after it.

**Fix.** If that state cannot be read, the pipeline is halved until each such command has a commit of its own. The halves do not wait for the state again, and share one wait for the local apply.
A pipeline counts its deletes before the commit, under conditions, so it learns in time that the state is behind. A delete that keeps conflicting ends up alone, where it needs no such condition.
A flush of several commits sends its replies every half second, so it ends if the client has left.

**Cost.** A round trip to the leader for each such command at a stale site: on one machine, 900 `SADD`s took 12 to 13 s, where they had failed after 3 s.
A client with one deadline for a whole pipeline can time out there. A pipelined delete has one condition for each key; 20,000 took 0.2 to 0.4 s before and after.
Deletes now conflict as `SADD` does. Six connections that pipelined `SET` and `DEL` went from 105,000 to 75,000 commands a second on 100,000 keys, and from 126,000 to 26,000 on 300 keys (one run each).

**Failed attempt.** Counting after the commit once a conflict had occurred kept 78,000 a second on 300 keys. But when the site was cut off just then, 19 deletes in three outages still got `outcome_unknown`.

**Option that lost.** Returning each key's previous existence from the leader would keep one commit, but changes the protocol, and needs this fallback for an earlier leader anyway.

**Tests.** `TestPipelineWithUnreadableStateRepliesLikeSingleCommands`, `TestPipelineAtALaggingNodeGetsTheRepliesOfTheLeader`, `TestPipelinedDeletesAreCountedAtANodeThatStopsApplying`,
`TestPipelinedDeletesAreCountedAtANodeThatStopsAfterAConflict`, `TestConflictAtALaggingNodeFailsNoEarlierCommand` and `TestPipelineOfManyCommitsSendsRepliesBetweenThem`.
