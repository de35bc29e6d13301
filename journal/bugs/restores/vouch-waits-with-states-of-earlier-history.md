# A vouch waits if only states of an earlier history survive

**Found by** a developer (a model), by reading, while fixing [a vouch behind a compacted log](vouch-loops-behind-compacted-log.md). It was not shown on separate processes.

**How it shows.** After a vouch the cluster commits further blocks. Then one Raft log survives, and every store is from before that vouch. A second vouch starts no history.

**Cause.** A leader may branch from an earlier history only if its Raft log ends with the first block of the later one (`canReplaceBranch`).

**Fix.** `canBranchBeforeLog` accepts an earlier history. The branch still waits for every reachable state, and the voter saves the blocks of its log. I had feared that this brings back a state that a restore has replaced, but a vouch without any Raft log already continues from that same state.

**Cost.** The vouch first waits 30 s for the blocks that it knows of.

On real processes, three voters resumed, but an only voter with an empty store needed [another fix](vouch-waits-for-site-of-earlier-history.md).

**Test.** `TestVouchContinuesFromStoresOfAnEarlierHistory`, which was expected to fail.
