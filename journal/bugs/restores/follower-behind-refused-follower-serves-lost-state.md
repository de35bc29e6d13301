# A follower behind a refused follower kept serving a lost state

**Found by** an independent tester (a model) of [an earlier fix](follower-serves-state-that-restore-lost.md).

**How it showed.** A restore lost the followers' token. The upper follower refused reads. One below it had missed a write, and kept answering with the undone value.

**Cause.** The upper follower called only its own head lost, and no longer let the lower one reach that head.

**Fix.** The refusal names the lost range of indexes. A follower applies it to each head below it, and passes it on.

**Cost.** None. The range is not stored: after a restart, the next refused poll repeats it. Until then only an equal head counts as lost.

**Test.** `TestRestoreMovesFollowersToTheNewHistory`.
