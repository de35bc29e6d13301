# Consecutive large transactions killed a smaller voter

**Found by** an independent tester (a model).

**How it showed.** One voter had 192 MiB, and the leader 3 GiB. Six imports of 50 MB of keys committed one after another. The small voter was killed in 3 of 3 runs if it was paused meanwhile, and in 2 of 8 without a fault.

**Cause.** The leader takes [its own layers](../../smallest-voter.md) for those of the small voter, which writes its checkpoints later. That voter applied the next transaction beside the earlier ones.

**Fix.** A voter that does not lead waits for a marked checkpoint once its layers fill a quarter of its limit, and a sixteenth of that has come after the mark. It does not wait while checkpoints fail. After a checkpoint of over half that size it frees the replaced layers at once.

**Tried.** The wait alone still lost the voter in 1 of 4 runs with a pause, because past states kept the layers. Freeing them only after a wait lost it in 1 of 12. Freeing them after every large checkpoint, with a quarter allowed after the mark, lost it in 1 of 12 with three runs at once, before its first checkpoint. With a sixteenth it survived 18 of 18 such runs. The margin at 192 MiB stays small. A voter could instead report its layers, but a paused one reports nothing.

**Cost.** Such a voter's reads are stale until its checkpoint is written, and it does not lead meanwhile. It goes on acknowledging writes.

**Test.** `TestVoterWaitsForItsCheckpointOnlyBeforeAFurtherLargeChange`.
