# A condition on a lost index passed after a restore

Found by an independent tester (a model).

A client read a prefix at a site that was still downloading the restored state, and committed with `unchanged_since` that index. The restore had reverted a key
under the prefix, and the transaction committed.

**Cause.** Only the receiving node compared the index with the lost ranges, and that node had none yet. To the leader, a reverted key looks unchanged.

**Fix.** The leader checks every index that a request depends on: its base index, those of a publication, and the bound of each "modified before" condition. That
needs no new field, so it covers sites of earlier releases, and etcd's `mod_revision <` comparisons. A leader of an earlier release still lacks the check.

**Cost.** None in the first history. After a restore, an etcd comparison with a constant inside the lost range is refused too.

**Test.** `TestLeaderRefusesConditionsOnLostIndexes`.
