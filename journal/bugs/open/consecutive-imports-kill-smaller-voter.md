# Consecutive large transactions can kill a smaller voter

**Found by** an independent tester (a model).

**How it shows.** One voter has 192 MiB, and the leader 3 GiB. Six imports of 12,500 keys of 4,000 bytes commit one after another. The small voter was killed in 3 of 3 runs if it was paused meanwhile, and in 2 of 8 without a fault. With 6 s between the imports it survived.

**Cause,** from reading. The leader takes [its own layers](../../smallest-voter.md) for those of the small voter, which writes its checkpoints later. A voter never stops applying for memory, so it applies the next transaction beside the earlier ones.

**No fix was built.** A voter could report its layers with its limit, but a paused one reports nothing, and then applies its whole backlog.
A voter could instead wait for a marked checkpoint, as a replica does in `checkLayerMemory`. That covers the pause, but then a failing checkpoint can stop a majority, and the replay at a start needs the same wait. It needs fault tests of its own.
