# A follower took a foreign block for its own divergence

**Found by** a model that read the code.

**How it showed.** By reading: one block of another chain from its upstream made a follower refuse reads until a snapshot replaced its state.

**Cause.** Only voters and replicas asked the leader which chain is the cluster's.

**Fix.** Contradictions belong to the state that all kinds of node share, and a follower asks through its upstream.

**Cost.** A follower that has really diverged serves reads without an index for up to 2 s, as a replica does. One whose upstream belongs to a second cluster asks that cluster's leader, since a follower believes its upstream.

**Test.** `TestFollowerAsksTheLeaderAboutAForeignBlock`.
