# One voter with a later plan blocked a restore

**Found by** an independent tester (a model).

**How it showed.** Three of five voters had one plan, and a fourth a later one. No cluster formed, and each said that it waited for three voters with the same data.

**Cause.** Founders waited while any reachable voter had a later state. That protects a cluster's writes, but a plan that has formed no cluster has none, and the same majority forms whenever that voter is down.

**Fix.** Restored founders ignore a voter that is itself founding. `member found` still waits for it. A waiting founder names the voters that run with other data, and the remedy.

**Cost.** The voter with the later plan cannot rejoin until its data directory is emptied, because its store is ahead of the cluster's.

**Test.** `TestVoterWithALaterPlanDoesNotBlockARestoredMajority`.
