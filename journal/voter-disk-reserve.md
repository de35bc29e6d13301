# A reserve on the voters' disks

**Problem.** Voters hold the same bytes, so equal disks fill at the same block. Only a certified checkpoint frees the log, and that needs a leader, a commit and space.
So [writes stopped for good](bugs/storage/voters-log-fills-their-disks.md), with 4 MB of data.

| Option | Result |
|---|---|
| Report each file's ENOSPC to the store | It cures only old log. It needs a list of files that someone keeps complete, and by then no checkpoint fits. Kept only for quotas, which the free space does not show. |
| A preallocated file that is released in an emergency | Every start has to rebuild it, and its size would have to follow the state's. Not built. |
| Reserve the whole state's size, for a full checkpoint | It would refuse every write for good on a disk that is over half full, which works today. Not built. |
| The leader judges by its own disk | A leader with a larger disk fills those of a majority. Not built. |
| **Each voter measures its free space against an estimate; the leader follows the majority** | Chosen. |

The estimate of the next checkpoint is twice the log since the last one, plus a compaction of six times that log and 64 MiB, up to the whole base. A staging in the base counts once more ([a correction](bugs/storage/large-import-outgrows-the-reserve.md)). It comes from the limits of the patches,
not from a measurement. It returns to its minimum after each checkpoint, so a refusal ends by itself unless the data really fills the disk. Deletions and administration still pass then.

The leader follows the best level that a majority has. One voter with a small disk therefore neither refuses the fleet's writes nor makes 900 sites write checkpoints more often. That voter repairs itself by snapshot, as before.
The poll is a request on the channel of checkpoint digests, because only one channel number is left. A voter of the previous release answers it with a digest, which counts as ample space.

**A cluster that is already stuck** has no reserve. Its old log can simply be dropped. With only unmarked log, the Raft log's 16 to 32 MiB of applied entries are all that can go, and rewriting that log needs space beside it.
Smaller segments would cost syncs at all times. So after a failed rewrite the old log is compacted in place, at an entry that the witness proves durable. That frees enough for a small state's checkpoint.
A stuck cluster whose next checkpoint needs more still needs that much more disk, and then recovers by itself.

**What failed.** The first version passed both scripts, and failed its own test twice. A failed `wal.Create` leaves its preallocated segment behind, and open, so removing the file frees nothing; it is now truncated.
And a new log that fitted exactly left no block for the file that names it, so each attempt found the disk full; generations that the file never named are now removed first.

**Cost.** The leader makes ten calls a second to each voter, and each voter ten calls of `statfs`. A voter needs about 90 MiB of free space, beside its state, before it keeps any history.
