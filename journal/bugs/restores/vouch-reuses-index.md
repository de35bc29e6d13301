# After a vouch, one index named two writes

**Found by** an independent tester (a model).

**How it showed.** A leader was cut off with B's put of a key in its log. The majority acknowledged A's put of that key at the same index, and lost its disks. After the vouch the key had B's value with
A's index, and A's compare-and-swap on that index committed.

**Cause.** The branch keeps the uncommitted blocks of the Raft log, since they may have been acknowledged. It applied them under their old indexes.

**Fix.** Their transactions take the first indexes of the new history. That also makes the index that a retry returns valid.

Some system records hold indexes in their values: an edit names the applied version before it, and a clock step the keys that it delays. Renumbering those transactions would make a later rollback
or expiry wrong. So the blocks up to the last such transaction keep their indexes, and the leader refuses a condition that matches one of those with `history_mismatch`.

These were rejected by reasoning:

| Option | Why not |
|---|---|
| Only refuse the condition | A key that is swapped often is the likeliest to be in those blocks, and its clients would be stuck after most vouches. |
| Put those keys again in the first state | The versions would lack their previous items, and expiring keys would change their owner. |
| Drop the blocks | That loses acknowledged writes that a surviving voter holds. |

**Cost.** A key in a block that keeps its index still shows that index, and needs a put without that condition before it can be swapped again.

**Tests.** `TestVouchGivesAnUncommittedWriteANewIndex` on real processes, `TestPendingWritesTakeIndexesOfTheBranch` and `TestLeaderRefusesConditionThatMatchesALostIndex`. The tester's script passes.
