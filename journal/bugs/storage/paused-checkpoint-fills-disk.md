# A paused checkpoint delayed the removal of old ones on a nearly full disk

**Found by** an independent tester (a model), by reading.

**Cause.** Old checkpoints, and the log before them, cannot be removed while a checkpoint is being written. A pause lengthened that by up to 90 s, and ended early only once a write had failed.

**Fix.** A checkpoint pauses only while the disk has 1 GiB free. `MeasureSpace` would be more exact, but it may sort the changed keys, and a node that pauses is short of CPU.

**Cost.** A lagging node with less free space writes its checkpoint as 40c47cac does.

**Test.** `TestCheckpointPausesWhileTheNodeIsBehind/disk`.
