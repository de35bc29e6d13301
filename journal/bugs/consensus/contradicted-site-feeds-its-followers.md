# A contradicted site passed its diverged state to followers

**Found by** an independent tester (a model).

**How it showed.** A replica held lost writes, and refused reads while no leader answered. An empty follower with `--serve-stale-on-start` loaded its state, and answered a `min_index` read with an old value. The previous release passed nothing on.

**Cause.** An earlier fix put the refusal in `Node.CheckReady`. The source for followers was bound to the method of the embedded `localState`.

**Fix.** Each kind of node gives its source the check. A node with a contradiction refuses from the first moment, because a follower keeps what it has received.

**Cost.** A healthy node that meets a block of a second cluster refuses its followers until the leader has answered.

**Test.** `TestContradictedReplicaRefusesReadsWhileNoLeaderAnswers` now starts a follower too.
