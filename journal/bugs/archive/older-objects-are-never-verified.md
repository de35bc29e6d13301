# Damage to older objects raised no alert, and a large checkpoint was never verified whole

Found by an independent tester (a model), the second part by reading.

**How it showed.** With the oldest checkpoint emptied, the archiver recorded no gap. The scrubber read 16 MiB every 10 minutes and began again at each new checkpoint, so it never passed the first 2.3 GB, nor reached the log.

**Cause.** The scrubber covered only the newest state, with a constant budget and from a fixed start.

**Fix.** Both passes have a deadline, and the budget follows from it: 20 hours for the newest state, and 30 days for everything before the newest checkpoint. Each starts at a random part, because an archiver keeps no state and may restart daily.
An older loss becomes an object in `gap/`, with the loss's position and the time of its discovery, so it alerts once. A failed read counts only if a later listing shows that the retention still needs the object.

**Cost.** Reads: up to 2.4 times the newest checkpoint and its log a day, and a thirtieth of the archive a day; 2.3 GB a day for each if that is more.

**Limits.** The deletion of a whole checkpoint is no damage, since a restore then uses the one before. A restart makes the 30 days an average.

**Tests.** `TestArchiverFindsDamageBeforeItsNewestCheckpoint`, `TestScrubberPassesALargeArchiveWithinADay` (read 145 of 302 objects before), `TestRetentionDuringAScrubIsNoDamage`. The seeded test of restores and vouches now also scrubs, and expects no gap.
No test reads a real checkpoint of over 2.3 GB.
