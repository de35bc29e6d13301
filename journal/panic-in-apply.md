# A release that panics on one block

## Problem

A committed block cannot be withdrawn. A node that panicked while applying one crashed again in the replay of every start, so it served
nothing, even after the key was deleted and the block had left every other log.

## Options

| Option | Verdict |
|---|---|
| Skip the block | The node would serve a state that never existed |
| Report damage | Reads would fail although the state is intact. The repair would replay the same block, and accept a checkpoint before it |
| Truncate the log before the block, and record that on disk | A voter's log may be the only copy, and a fixed binary would have to know when to ignore the record |
| Rebuild the generation up to the previous block | It costs a whole replay, and needs a second generation on a disk that may be full |
| **Roll back in memory, and wait for a later snapshot** | Adopted |

A layer only appends, and its snapshots already hide later operations from concurrent readers. So the rollback restores a few fields and pins
the last layer to its snapshot from before the block. Pending checkpoints and later views then cannot include a part of the block. The replay at a start
publishes no view between blocks, which is why keeping the last view would not have been enough.

A full disk already needs a snapshot beyond the head, so the catch-up and the request for a checkpoint now serve both causes. A follower sets the flag
with which it already prefers a snapshot.

The log of a stopped store can hold writes that no view shows. So a full disk does not remove that log unless the snapshot covers it, a snapshot of
another history retains the files as it does unreadable ones, and `Inspect` fails instead of returning an earlier state.

## Limits

Only the application of a block is covered. A panic in a read, a watch or the checkpoint writer still ends the process, and so does a fatal error
of the runtime. A node whose own log holds several such blocks installs only a snapshot beyond the last, but asks for one beyond the first.

Tests: `TestPanicStopsBeforeItsBlockUntilSnapshot`, `TestPanicDuringReplayKeepsTheLogForAFixedBinary`.
