# Four disk faults still needed a restart

**Found by** an independent tester (a model), in the fixes of [errors at the start](disk-error-stops-starting-node.md) and [removed directories](removed-directory-stops-applying.md).

| Fault | Cause | Fix | Test |
|---|---|---|---|
| The whole directory `store` is removed | Both repairs used it before they created any directory. | They create it first. | `TestStoreRecreatesItsRootForARepair` |
| A cut-off site with `serve-stale-on-start` meets `EIO` at its start | It compared `caught-up` once, with the empty provisional store. | It compares them when both are readable. | `TestCutOffReplicaServesItsStateAfterAReadErrorAtStart` |
| `fstat` of a Raft segment fails | etcd's decoder panics on that error. | The voter makes the call itself, and gives the decoder the result. | `TestFailedStatOfASegmentIsAnErrorAndNoPanic` |
| A voter of format 1 meets `EIO` on its catalog or a chunk | A provisional store cannot migrate, and the migration's error had lost its errno. | The start fails with `EIO`, so the server repeats it. | `TestReadErrorBeforeAVotersMigrationAsksForAnotherStart` |

**Cost.** A voter of format 1 waits for as long as its catalog is unreadable, where peers could have replaced its state.
