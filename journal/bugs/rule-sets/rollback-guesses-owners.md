# A rollback over 200 applies gave a key the wrong owner

**Found by** an independent tester (a model).

**How it showed.** The rule set's own expiring key came back as a temporary block, so the next `apply` kept it.

**Cause.** Owners are recorded for 200 publications, and an older key was taken for another writer's.

**Fix.** The name of the oldest record tells from which index they are known. A rollback that would restore an expiring key from before it is refused with exit code 3, and the message gives the alternatives. Permanent keys need no record.

**Rejected.** More records only move the limit, because the log's retention can be any length.

**Test.** `TestRollbackRefusesToGuessTheOwnerOfAKey`.
