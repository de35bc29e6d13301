# An etcd `Txn` of many overlapping range deletes got no response

**Found by** an independent tester (a model).

**How it showed.** 2,000 overlapping deletes over 200,000 keys had no response after 60 s.

**Cause.** To count what each delete removed, the node scanned its whole range and then filtered out the keys that earlier deletes had removed.

**Fix.** It scans only the parts that no earlier range delete covers. The same request took 2 s.

**Test.** `TestOverlappingRangeDeletesVisitEachKeyOnce`.
