# The archiver missed the loss of its oldest checkpoint

Found by an independent tester (a model).

**How it showed.** The oldest checkpoint was deleted within the retention. The archiver logged nothing and recorded no gap.

**Cause.** It took the oldest listed checkpoint for the archive's begin.

**Fix.** An empty object in `oldest/` names that checkpoint, and the retention deletes it first. If it precedes every checkpoint, and none precedes the cutoff, the archiver records a gap. Inferring the loss from older log was rejected: a new archive and a raised retention look the same.

**Cost.** Two listings a minute. A loss that takes that object too is not seen. An archiver of 40c47cac with a shorter retention leaves the object, so its deletions count as a loss at the other archiver.

**Test.** `TestLossOfTheOldestCheckpointIsAGap`.
