# A vouch waits if only states of an earlier history survive (open)

**Found by** a developer (a model), by reading, while fixing [a vouch behind a compacted log](vouch-loops-behind-compacted-log.md). It was not shown on separate processes.

**How it shows.** After a vouch the cluster commits further blocks. Then one Raft log survives, and every store is from before that vouch. A second vouch starts no history.

**Cause.** A leader may branch from an earlier history only if its Raft log ends with the first block of the later one (`canReplaceBranch`).

**Not attempted.** `canBranchBeforeLog` could accept an earlier history. After a restore, that could bring back the state that the operator had replaced. A restore makes that choice explicit.

**Test.** `TestVouchContinuesFromStoresOfAnEarlierHistory` is expected to fail.
