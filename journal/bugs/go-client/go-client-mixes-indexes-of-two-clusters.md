# The Go client mixed the indexes of two clusters

Found by an independent tester (a model). Partly fixed.

**How it showed.** A cluster was replaced at the same address. A watch's backlog then raised the client's highest index again, so every read failed. A condition on an old `mod_index` passed, and a scan returned pages of both.
Since [a founded cluster starts at the clock's index](../../founding-index.md), that takes overlapping or lower indexes, as with `epilog dev`.

**Cause.** The client kept the cluster's ID apart from its indexes. Only reads presented it, and a cursor had none.

**Fix.** A response raises the highest index only if it is from the client's present cluster, and a watch of another one ends. A cursor carries the ID. A write that names an index sends `Epilog-Cluster`, and another cluster refuses it.

**Still open.** An index in the API is a plain number. If another call of the client has met the new cluster first, an old index counts as one of the new cluster.

**Cost.** A shared lock for each response. The client's cursors no longer work in a plain HTTP request.

**Tests.** `TestWatchOfAReplacedClusterEndsAndFailsNoRead`, `TestConditionFromAReplacedClusterFailsOnce`, `TestScanDoesNotContinueInAnotherCluster`.
