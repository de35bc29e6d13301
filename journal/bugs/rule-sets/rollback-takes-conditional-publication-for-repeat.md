# A rollback can take a program's conditional publication for a repeat (open)

**Found by** a developer (a model), by reading. It is what remained of [an earlier bug](rollback-misjudges-http-publications.md).

**How it showed.** A program sent a publication in the form of the third release's command, and changed only a `ttl` from 200 to 201 hours. `--to previous` undid the version before it too.
The same happened to that command itself, also for an `expires_at` that moved from 365 to 362 days.

**Cause.** Such versions were compared with a tolerance of 1% or 5 s, because a version did not store the moment from which its times to live count.

**Fix.** It now does, as `TTLStart`, so each entry's `ttl` is known to the nanosecond and compared exactly. Only a deadline that was sent as a `ttl` with a fraction of a millisecond keeps the 5 s.
Each of 60 random histories ran on real processes, once begun by the third release's command and once with this one's alone. Two rollbacks differed in 15 before the fix, and in none after it.

**What stays open.** A program that sends such a `ttl`, and moves nothing but those deadlines, by up to 5 s. Its request equals that of the earlier command for an unchanged file after a delay of that length, so no leader can tell them apart.
Refusing both was rejected: each renewal by that command has such a shift, so `--to previous` would fail for every feed with an `expires_at` during an upgrade.
If entries have expired and the result depends on them, the rollback still exits with code 3 and names both indexes.

**Cost.** One more field in each publication's version record, which earlier releases ignore.

**Tests.** `TestPreviousComparesTheLifetimesOfConditionalPublicationsExactly` and `TestPreviousUndoesAConditionalPublicationThatChangesATTLSlightly`.
`TestPreviousUndoesAConditionalPublicationThatMovesADeadlineSlightly` is expected to fail.
