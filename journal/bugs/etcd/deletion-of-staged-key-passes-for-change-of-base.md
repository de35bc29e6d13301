# The deletion of a key that only a rollout has gave a wrong revision or count

**Found by** an independent tester (a model).

**How it showed.** etcd's response had the revision before the commit. Redis answered 1 for one `DEL`, and 0 in a pipeline.

**Cause.** Both took a commit for a change of the base, but unstaging a key commits too.

**Fix.** An etcd response gets the index of its commit. Under a rollout, Redis counts from the state before the commit also for a single deletion.

**Cost.** Such a deletion waits for the node to apply it. A node that has yet to hear of the rollout still answers 1.

**Test.** `TestDeletionOfAStagedKeyReportsItsCommit`, `TestDeletionCountsOnlyKeysOfTheBaseInAnyBatch`.
