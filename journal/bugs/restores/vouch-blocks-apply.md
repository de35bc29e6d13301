# After a vouch, `apply` and `diff` of a rule set failed with `history_mismatch`

**Found by** an independent tester (a model).

**How it showed.** A publication was only in a survivor's Raft log, and the vouch kept it. After a `put` of another key under that prefix, no flag let `apply` pass. Redis `PERSIST` of a published key failed too.

**Cause.** Such a publication [keeps its index, which counts as lost](vouch-reuses-index.md). The command reads the last applied version to tell edited keys from added ones, and the Redis server
made a condition on the key's `mod_index`. Both took that index from the current state, but a node cannot tell them from a client that has it from the lost voters.

**Fix.** The command then counts every such key as added, so it asks for more, and the leader decides as before. The Redis server requires instead that the key is unchanged since the index that it has read.

**What stays.** `list --index` and `rollback --to` still refuse that index, since it may name another write. `--to previous` and the tag reach the version.

**Test.** `TestRuleSetThatAVouchHasKeptCanBeChanged` failed without the fix.
