# A restore revoked a token that had only been rotated

Found by an independent tester (a model).

After a `token rotate` between the backup and the restore, both secrets got 401, although one was new and the other within its grace period.

**Cause.** A token was kept only if the later state had an identical record, and a rotation changes the record's expiry.

**Fix.** For each token of the backup, the plan takes the later state's secrets with that name and the same rights. A token with other rights, or with a new name, stays
out. The plan prints the names that got newer secrets, so that one which an intruder rotated can be left out with `--revoke-token`.

**Test.** `TestPlanKeepsBothSecretsOfARotatedToken`.
