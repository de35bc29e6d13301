# A contradicted site answered reads for as long as no leader did

**Found by** an independent tester (a model), in the review of [the previous fix](foreign-block-stops-healthy-nodes.md).

**How it showed.** A site held writes that a rolled-back voter had lost, and met the cluster's blocks while that voter was down. It stayed ready, had no alarm, and answered a read with
`min_index` with the value from before that write. 40c47cac refused it.

**Cause.** The node had two states, right and diverged, and counted as right until the leader said otherwise.

**Fix.** An open contradiction is a third state, which only the leader's answer, or a store that passes the position, ends. Reads that name an index wait for that. After 2 s the node raises an alarm,
and refuses all reads. `backup --allow-stale` still works.

| Option | Verdict |
|---|---|
| Refuse every read at once | One diverged site makes its healthy peers fail reads for a round trip to the leader |
| Let the peers decide everything | A diverged majority would answer `min_index` wrongly |
| Let a node that most peers support answer plain reads | Built and removed. By reading, a diverged majority kept answering. In a run with 300 more blocks on the other chain, the gossip windows gave no support anyway. |
| Refuse only reads with an index | A site that all its peers contradict would keep passing `/readyz` |

**Cost.** A healthy node that meets a foreign block delays reads with an index until the leader answers. Without a leader it refuses all reads, as in 40c47cac, but only until one answers.
No rule avoids that: without a leader, healthy sites beside a drill's site observe the same as diverged sites beside the cluster's. The state is not stored, so a restarted node has to meet the block again.

**Test.** `TestContradictedReplicaRefusesReadsWhileNoLeaderAnswers` on real processes, with a diverged minority and a diverged majority.
