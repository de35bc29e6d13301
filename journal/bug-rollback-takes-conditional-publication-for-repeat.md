# A rollback can take a program's conditional publication for a repeat (open)

**Found by** a developer (a model), by reading. It is what remained of [an earlier bug](bug-rollback-misjudges-http-publications.md).

**How it shows.** A program sends a publication in the form of the third release's command, and changes only a `ttl` from 200 to 201 hours. `--to previous` undoes the version before it too.

**Cause.** The leader sees the same request from both, and compares that command's versions with a tolerance. Without that, a rollback during an upgrade keeps a bad feed, which is worse.

**Attempt.** The earlier fix excluded each form of request that the command never sends. The comparison can go once that command is no longer supported.

**Test.** `TestPreviousUndoesAConditionalPublicationThatChangesATTLSlightly` is expected to fail.
