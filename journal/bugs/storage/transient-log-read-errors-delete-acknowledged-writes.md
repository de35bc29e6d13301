# A log sector that was unreadable for seconds made the store delete the rest of its log

An independent tester (a model) found it. One sector of a sealed segment returned `EIO` for the first 6 s of a start. The store started empty, resumed its kept files at index 5 of 46, and removed them. A single voter lost those acknowledged writes.

**Cause.** `rollForward` reported an I/O error only if its result was behind the current generation, and a provisional one is empty. It ignored a failed write to the new log in the same way.

The search for the same mistake found a second path. A local repair of the provisional generation, as after a failed sync of its log, committed that nearly empty state and removed the kept files.

**Fix.** `rollForward` fails unless another source has supplied the block at which the error came. A rebuild of a provisional store from the empty checkpoint is provisional too: it writes no catalog, and removes only the generation that it replaces.

**Rejected.** Requiring the resume to reach the head of the kept log. With a block that fails its checksum, it would never end, although a restart recovers the blocks before that one.

**Tests.** `TestResumeLosesNothingAfterAFailedDiskCall` fails each distinct system call of a resume, alone and with all later ones. `TestRepairOfAProvisionalStoreKeepsTheKeptGeneration`.
