# Each stalled watch holds memory outside the budget (open)

**Found by** the model that fixed [resumed watches](bug-resumed-watches-exhaust-memory.md), and then measured on real processes.

**How it shows.** 5,000 HTTP watches resumed at random indexes of 500 transactions of 1,000 keys, and read nothing. The node grew from 97 to 1,384 MiB, or 260 KB for each, and then stayed there.
Such a watch ends after 30 s. Only the limit of 100,000 watches bounds the total.

**Cause.** A watch that waits for its client holds an output buffer of 128 KiB, and the block that it is sending.

**No fix was built.** These were considered:

| Option | Why not |
|---|---|
| Charge both to the budget, or limit the watches that send at once | Stalled watches would delay the others, which the guarantees exclude |
| Share a block between the watches that hold it | The buffers remain, and so do the blocks of watches that are far apart |
| Disconnect after 1 s, once many are stalled | It does not lower the peak when one commit wakes them all, and it ends healthy watches behind a full link |

**Test.** `TestStalledWatchesStayWithinTheMemoryBudget` is expected to fail.
