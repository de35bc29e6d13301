# A Go client with short deadlines never noticed a rebuilt cluster

**Found by** an independent tester (a model).

**How it showed.** A cluster was rebuilt at the same addresses. All 20 anonymous reads with a timeout of 1 s then failed with `unreachable`.

**Cause.** Each read presented an index of the old cluster. The node named its cluster only after waiting 3 s for that index.

**Fix.** A read sends the ID of its cluster in the header `Epilog-Cluster`, and a node of another cluster refuses its `min_index` at once. An earlier release ignores the header.

**Failed attempt.** The client took the ID from the background check after a read's context had ended. Two reads then timed out before the third reported `HistoryMismatch`.

**Test.** `TestReadsWithShortDeadlinesNoticeAnotherCluster`.
