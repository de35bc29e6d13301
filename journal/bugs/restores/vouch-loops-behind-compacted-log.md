# A vouch never ended if the surviving Raft log was compacted beyond every store

**Found by** an independent tester (a model).

**How it showed.** Two voters lost their disks, and the third kept only its Raft log. The only site was 50 MB behind. After a vouch for all, a leader was elected every 4 s and resigned.

**Cause.** A leader needed its store at the start of its Raft log, which no node could supply, so it never requested a branch.

**Fix.** A vouched leader with any state of the log's history requests the branch, which first waits for the newest reachable state.

**Cost.** As after any vouch, writes that only a stopped node holds are lost. The loop used to wait for that node by accident.

**Not covered.** [The vouch still waits](vouch-waits-with-states-of-earlier-history.md) if every surviving state is of an earlier history than a Raft log that has continued beyond its branch.

**Test.** `TestVouchContinuesFromAStoreBehindTheCompactedLog` failed without the fix.
