# A vouch kept a write, but counted its index as lost

**Found by** the author of [the fix for vouching](vouch-forks-history.md) (a model), as a lead.

**How it showed.** A voter's store was behind its Raft log, as after a power loss. After a vouch every write was there, but a read with the `min_index` of one of them failed with
`history_mismatch`.

**Cause.** A vouched voter applied no block, because its commit index may depend on the vouch. That included the blocks that had committed before.

**Fix.** A vouched voter stores no higher commit index than it had before the vouch. It applies the blocks up to that one, also after a restart.

**What cannot be fixed.** The last entries of a log are beyond its commit index. Take one with index N, and two runs. In the first, it committed and the majority was lost. In the second,
the majority elected another leader, acknowledged another write as N, and was lost. The surviving disks are the same. Accepting `min_index=N` would answer the second run's client without its
write, so the index must be refused in both. The write itself is kept, [under a new index](vouch-reuses-index.md).

**Cost.** None.

**Tests.** `TestVouchKeepsTheIndexOfACommittedWrite` on real processes, and `TestVouchedVoterStoresNoCommitIndexThatDependsOnTheVouch`.
