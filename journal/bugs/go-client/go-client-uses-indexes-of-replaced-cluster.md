# A new cluster accepted a condition on an index of the old one

**Found by** an independent tester (a model).

**How it showed.** A client read a key, and its cluster was replaced by one with the same indexes. Another call got the one `history_mismatch`. A condition on the old `mod_index` then passed, and replaced a value that the client had never read.

**Cause.** A condition has only a number, and the client sent it with the ID of the new cluster.

**Fix.** After a replacement the client refuses a condition on an index in the range that the old cluster returned, until the new one has returned that index for the same key.

**What no design of this interface avoids.** If another goroutine has read that key at the new cluster, with the same `mod_index`, its condition and the outdated one are the same call. Refusing both would fail every update of such a key until a restart. One client for each goroutine avoids it.
Rollout IDs and rollback targets are checked only by the cluster's ID, as before.

**Cost.** After a replacement, a map entry for each key that is read with an index in that range. An index from elsewhere in that range needs a read first.

**Test.** `TestConditionFromAReplacedClusterFailsAfterAnotherCallHasMetTheNewOne`.
