# A rollback that was repeated after an unknown outcome went back twice

**Found by** an independent tester (a model).

**How it showed.** The answer to `rollback --to previous --yes` was lost. Repeated as the manual advised, it restored the version before the intended one.

**Cause.** The command resolved `previous` again, and had no `--request-id`.

**Fix.** It has one now, and prints it with exit code 8. The request holds only the target's name, so a repeat has the same digest, and gets the first result with the counts from its version record.
Confirmations are left out of the digest, because a repeat is not asked again. A repeated `apply` or `import` asks for the same keys again, so it needs no ID.

**Rejected.** Advising `--to INDEX`, which also restores lifted blocks.

**Test.** `TestRollbackIsRepeatedSafelyAfterAnUnknownOutcome`.
