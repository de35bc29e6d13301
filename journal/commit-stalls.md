# Commit stalls in the local profile

In all six runs of [baseline-comparison.md](baseline-comparison.md), commits stalled for 179 to 1,400 ms without an election.

**The cause was dirty-page writeback.** A voter synced its store every second, but a replica left its log to the kernel. The
logs of 60 replicas accumulated until the kernel's dirty-page threshold, and the burst of writeback then delayed Raft's syncs on
the same disk. The shorter runs of that entry did not stall, which is consistent with a threshold that they did not reach.

| Commit | Change |
|---|---|
| `b920e2f` | A voter logs a write to the Raft log that takes over 100 ms. The mean in the metrics had hidden them |
| `308ee04` | A replica syncs its log every second, so writeback is steady |

The measurements of that diagnosis were not kept. This entry is written from the two commits, and gives no figure for the gain.
