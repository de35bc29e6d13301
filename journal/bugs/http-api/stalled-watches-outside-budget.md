# Each stalled watch holds memory outside the budget (open)

**Found by** the model that fixed [resumed watches](resumed-watches-exhaust-memory.md), and then measured on real processes.

**How it shows.** 5,000 HTTP watches resumed at random indexes of 500 transactions of 1,000 keys, and read nothing. The node grew from 97 to 1,384 MiB, or 260 KB for each, and then stayed there.
Such a watch ends after 30 s. Only the limit of 100,000 watches bounds the total.

**Cause.** A watch that waited for its client held an output buffer of 128 KiB, and its own decoded copy of the block that it was sending.

**Partial fix.** Watches share a replayed block for as long as one holds it. Beyond 256 watches that are sending at once, each uses a buffer of 32 KiB. Nothing waits and nothing is disconnected.

| The same run | Node's memory |
|---|---|
| Before | 1,389 MiB |
| With shared blocks alone | 681 MiB |
| With both | 463 MiB |
| 5,000 idle watches, for comparison | 295 MiB |

**Cost.** A watch with the small buffer takes 40 to 60% more CPU for a large transaction, about 1.4 ms for each MiB.

**What remains.** The total still grows with the number of watches. Those that are far apart each hold another block or fragment, and a watch of a part of a block holds a list of its operations.

| Option | Why not |
|---|---|
| Charge them to the budget, or limit the watches that send at once | Stalled watches would delay the others, which the guarantees exclude |
| Disconnect after 1 s, once many are stalled | It does not lower the peak when one commit wakes them all, and it ends healthy watches behind a full link |
| A buffer of 8 KiB for every watch | It reached 393 MiB, but every watch would pay for the additional system calls |
| Drop the block while waiting, and decode it again | Not built: each write could decode a whole block |

**Tests.** `TestWatchesShareAnEvictedBlockThatOneStillHolds` and `TestManyStalledWatchesHoldSmallBuffers`. `TestStalledWatchesStayWithinTheMemoryBudget` is expected to fail.
