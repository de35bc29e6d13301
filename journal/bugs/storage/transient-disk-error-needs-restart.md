# Four seconds of fsync errors stopped a cluster until a restart

An independent tester (a model) found it. With one voter, or with no checkpoint yet, reads and writes stayed refused after the disks had recovered.

**Cause.** The one local repair ran during the fault. The scrubber then waited for a snapshot that no peer could give. A chunk that had given one `EIO` was never read again either.

**Fix.** The store still asks its peers, but repeats the local repair after an I/O error, with a backoff of up to 8 s.

The same mistake was in three more places, which reading the code found:

| Fault | Before | Now |
|---|---|---|
| `EIO` on the Raft log at a start | The voter waited to rejoin, which a single voter cannot | It also reads the log again |
| A single voter's sequencer stops after damage | It tried to transfer the leadership, for good | It steps down and is elected again |
| A lasting `EIO` on a block of the old log | Any snapshot whose roll forward read that block failed | It is a gap, so the blocks are fetched from peers |

**Tests.** `TestStoreRepairsItselfAfterTransientErrors`, `TestReadErrorAtStartLosesNothingAndNeedsNoRestart`, `TestOnlyVoterResumesAfterItsSequencerStops`, `TestUnreadableLogIsAGapForASnapshot`. The first attempt at the last row only ignored the error when another source had the block, which nothing then fetched.
