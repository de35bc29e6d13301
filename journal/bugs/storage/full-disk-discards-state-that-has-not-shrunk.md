# A full disk makes a replica discard its state early

**Found by** an independent tester (a model).

**Promise.** guarantees.md: "If the old and the new state do not fit together, the node serves the old one for `log-retention` first".
nodes.md, "Disk faults", excepts only data that "has shrunk". Minor: reads fail until the snapshot is installed, which took 1 to 3 s
here and grows with the state and a narrow link. Nothing is lost.

**Steps** (default settings)
1. Put the same 20 keys of 1 MB repeatedly, until the replica has `store/*/delta/*.values`. The size of the data is constant.
2. Fill the replica's disk with another file.
3. Put the keys once more, and read at the replica.

**Expected:** the old values, for 10 minutes. **Got:** after 2 s, `503 not_ready: the outdated state was removed to make room for a
snapshot: stored data is corrupt`, and the log line "store damage detected". No data is damaged.

**Repeats:** 4/4. `--control` (each key put once) passes. An earlier version of the script, which did not wait for the value files, failed 4 of 5 times.

**Cause:** `makeRoom` (store/space.go) takes `obsoleteStateSize > targetChunks.sumSizes()` for "the data has shrunk". That size includes
`valueFileSize`, which counts every overwritten value since the last checkpoint.

**The same mistake elsewhere (by reading):** the comparison has no margin. If all chunks have changed, one deleted or expired key
removes the grace period as well.

**Fix.** The number of keys in the newest state, or its size without overwritten values, must exceed the snapshot's by a quarter. A first attempt compared the raw size of new values with the compressed snapshot, and the script still failed; a sample now gives their ratio. The error of a discarded state is unchanged.

**Test.** `TestOverwrittenValuesDoNotMakeTheStateLookShrunk`.
