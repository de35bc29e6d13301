# A watch resumed after an index of a lost log

**Found by** an independent tester (a model), with the [bug beside it](watch-resumes-from-diverged-site.md).

**How it showed.** The only voter returned to an older machine image. A `render` that had read lost writes resumed at another site, kept them, and missed the writes that had those indexes there.

**Cause.** A watch presented only an index, and the voter had used it twice.

**Fix.** An index has a log ID: the time in the record of the term that wrote it. A voter starts a term before it uses an index again, so the two logs have different IDs. Scans and watch lines carry it for a client that asks, and a watch that presents another one ends with `history_mismatch`. The Go client also compares it between the pages of a scan.

**Considered.** The hash of the last block. A scan's index can be inside a block, and the check would fail once the log is trimmed. The records of terms are already in every state, also those of 40c47cac.

**Cost.** 32 bytes for each line of such a watch, and one scan of up to 1,024 keys for each block on a node that has one.

**What stays open.** An etcd watch presents only a revision. Only an index that is never used twice would cover it. That is a cost, not an impossibility: a restore skips indexes by starting a history, but a voter cannot tell its return to an image from a restart, so each restart of the voters would end every watch and send every node a snapshot. Within a history, [every reader assumes consecutive indexes](../../founding-index.md). The reproducer is `etcd-watch-resumes-after-index-of-lost-log`.

**Tests.** `TestWatchResumesOnlyInTheLogOfItsIndex`, `TestLuaModuleDoesNotResumeInAForkedLog` and `TestScanDoesNotContinueInAnotherLog`. The tests of failover use independent logs as endpoints. Their fixture first dropped the header for all of them, and now gives each log the same term.
