# Which past states a node retains

**Problem.** In one run of `narrow-link-catch-up`, a read of a state 13 s old had no response within 3 s, and others took 0.8 to 2.1 s. The design promised
that such a read is immediate for 30 s after a checkpoint.

**Cause,** from the code and a test; the failed run was not reproduced. A node retained four views, those from before a checkpoint and those from replays together. The scenario's
log retention of 2 s makes a checkpoint every 2 s, so the four reached back 8 s. An older index is usually `compacted`. But while the narrow site downloads, its lease holds one old
checkpoint and the log since, so the read replayed all of that, for its own keys only, behind the other readers' replays. Each result then evicted a view of a checkpoint, which caused the next replay.
That eviction also happens with the default retention.

**Roofline.** `BenchmarkPastRead` replays a minute of the reference load in 0.32 s on a busy machine. Decoding blocks is 80% of it, and that is zstd at about 600 MB/s.

| Option | Verdict |
|---|---|
| Decode blocks on several cores | A site has one, and a read of the past should not take a voter's others. Not built. |
| Index the log by key | It costs every write. Not built. |
| Stop the replay at the requested index | It halves one replay on average, but a watcher that passes through would need one for each index. Not built. |
| **Separate limits for the two kinds of view, and up to 16 of checkpoints while their changes total under 128 MiB** | Chosen. `TestRecentStatesNeedNoReplayDespiteFrequentCheckpointsAndOtherReplays` reads 12 checkpoints back, after 8 replays. |

A replay also shares the mappings and filters of the current base now. At 100M keys each one would otherwise open 3,000 files and hold 80 MB of filters.

**Cost.** With checkpoints under 7 s apart, a node holds up to 96 MiB more. By default they are at least 30 s apart. The scenario passed its one run afterwards.
A read further back than 30 s still replays.
