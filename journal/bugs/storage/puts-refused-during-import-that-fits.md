# Puts were refused during an import that fitted on the disk

**Found by** an independent tester (a model). It was a regression from 40c47cac.

**How it showed.** A voter with 600 MiB free committed an import of 220 MiB, and refused 77 of 145 other puts meanwhile.

**Cause.** Three things added up.

| What | Effect |
|---|---|
| The estimate of the next checkpoint was twice the log | Too high for values that the log has not compressed |
| A low disk marked a checkpoint during the staging | It copied the fragments, and the next checkpoint wrote them again as keys |
| The estimate stayed whole while the checkpoint was written | Each written byte counted twice, so the disk was short until the end |

**Fix.** Near the reserve, the estimate is at most the uncompressed changes and the key ranges that they touch. An open staging justifies no early checkpoint until the disk is short. What the running checkpoint has written is subtracted.

**Cost.** None measured. In three runs none of 407 puts failed, and the disk kept at least 302 MiB free, against 148 before.

**Tests.** `TestCheckpointEstimateCountsIncompressibleChangesOnce`, `TestLowDiskMarksNoCheckpointForAnOpenStaging`.

**Failures.** I first lowered only the estimate. As many puts failed, and the disk fell to 28 MiB, because the factor of two had also covered that second copy. A listing of the files every 0.4 s showed the other two causes.
The log before a pending mark inside a staging therefore still counts twice.
