# A contradicted site answered reads for as long as no leader did

**Found by** an independent tester (a model), in the review of [the previous fix](foreign-block-stops-healthy-nodes.md).

**How it showed.** A site held writes that a rolled-back voter had lost, and met the cluster's blocks while that voter was down. It stayed ready, had no alarm, and answered a read with
`min_index` with the value from before that write. 40c47cac refused it.

**Cause.** The node had two states, right and diverged, and counted as right until the leader said otherwise.

**Fix.** An open contradiction is a third state, which only the leader's answer, or a store that passes the position, ends. Reads that name an index wait for that. After 2 s the node raises an alarm,
and refuses all reads unless it and the peers with its head outnumber those on another chain. `backup --allow-stale` still works.

| Option, judged by reading | Verdict |
|---|---|
| Refuse every read at once | One diverged site makes its healthy peers fail reads for a round trip, or for a whole outage of the voters |
| Let the peers decide everything | A diverged majority would answer `min_index` wrongly |
| Refuse only reads with an index | A site that all its peers contradict would keep passing `/readyz` |

**Cost.** A healthy node that meets a foreign block delays reads with an index until the leader answers, and fails them without one. Diverged sites that outnumber their peers still answer plain reads until then,
which 40c47cac refused. The state is not stored, so a restarted node has to meet the block again.

**Tests.** `TestContradictedReplicaRefusesReadsWhileNoLeaderAnswers` on real processes, and `TestContradictedStoreNeedsTheSupportOfMostPeers`.
