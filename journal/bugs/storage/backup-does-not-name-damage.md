# A backup from a damaged node did not name the damage

**Found by** a review of the backup's error paths (a model). The command reported a truncated download or an unreachable node.

**Cause.** The node meets the damage after its response has begun, and can then only break it off. Each retry did the same.

**Fix.** While the damage that ended a backup lasts, the next one first runs without output, and its error is the response. Refusing at any known damage was rejected: a node with a damaged log may hold the only good state.

**Test.** `TestBackupFailsAtAReplicaThatCannotRepairAValue`.
