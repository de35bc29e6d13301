# Watches that resumed at different indexes ran a node out of memory

**Found by** an independent tester (a model).

**How it showed.** 1,000 watches of one small key resumed at random indexes of a 140 MB log. The replica grew from 180 MiB to 10.9 GiB, or crashed under a limit of 4 GiB.

**Cause.** A batch counted only the operations that it selected, but those refer to the memory of their whole blocks. Watchers that lag far apart each decode their own,
so each held up to 256 blocks.

**Fix.** A batch ends at the first block with events that was decoded from the log. The same run then peaked at 510 MiB, but 10,000 watches took 1,748 MiB against 584 MiB without a replay,
because thousands were each decoding a block. So only one block for each core is read at a time, which gave 774 MiB. Recent blocks are shared, and batched as before.

**Cost.** A replay is sent block by block. A client that stops reading still holds one block outside the memory budget, until its watch ends after 30 s.

At first the check of a repeated block, on the path that applies, waited for that limit too. An independent tester (a model) saw it by reading, and it now reads the log directly.

**Tests.** `TestReplayingWatcherHoldsOneBlockAtATime` and `TestRepeatedBlockDoesNotWaitForReplayingWatchers`. Only the tester's script shows the limit on concurrent reads.
