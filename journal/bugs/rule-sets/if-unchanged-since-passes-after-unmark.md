# A conditional apply misses a deleted expiring key after an unmark (open)

**Found by** an independent tester (a model). The third release does the same.

**How it shows.** After `diff`, `history unmark` of the prefix and `del` of an entry with a `ttl`, `apply --if-unchanged-since` exits with 0 instead of 4, and puts the entry back.

**Cause.** Only the kept versions show such a deletion, and `unmark` deletes them. The leader then counts only permanent keys.

**Why it is open.** No fix was tried, for lack of time. The leader could refuse the condition for a prefix that was unmarked since that index, which needs a record of the unmark.

**Test,** expected to fail: `TestIfUnchangedSinceDetectsADeletionAfterAnUnmark`.
