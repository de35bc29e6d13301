# A restore of lost writes revives a replaced secret

**Found by** an independent tester (a model). **Not fixed yet.**

- Effect: security, wrong answer. Promise: restore.md: "A restore returns the data to the past, but not the access rights") (the backup holds the tokens.
- Steps: 3 voters, 1 site, an archiver. Cut off the site. `token rotate deploy --grace 0` (the secret has leaked); narrow a partner's `site add --follower --prefix`. Lose the voters' disks, and vouch, which loses both. Get the lost writes back: `restore plan --archive A --at INDEX --endpoints site-1`, INDEX after the rotation; restore.
- Expected: the rights at INDEX, since nothing was changed later. Got: the leaked secret gets 200, the new one (which every program now uses) 401, and the partner stores `secrets/` again. The plan prints the leaked secret as "Newer secrets: deploy", and says nothing of the scope.
- Repeated: 2 of 2; the control (no vouch) passes.
- Cause: cli/restore/revocations.go. `chooseLaterStates` / `checkFollows` take any state with a higher index for a successor of the backup, also one of a history that has *lost* the backup's index. `listLaterSecrets` then uses only the later states' secrets (it compares `CreatedAt` between them, but never with `saved`), and `chooseScopes` takes their prefixes.
- Same mistake (by reading): restoring `lost-writes-N.backup` "in production to return to that state" (voters.md), and a second restore to a newer backup after a first one with `--trust-backup`. Tokens created in the lost part are dropped as "Revoked", and `p.Voters` returns to the voters from before a lost `member replace`.
- Untried fix: if `isLost(later.restores, saved.Index)`, treat the backup itself as one of `LostStates`: a secret stays out if the backup has a newer one; a token that the later state never had is not revoked; keep the intersection of the scopes.

**Test.** The reproducer `restore-revives-secret-that-backup-has-replaced`, which is expected to fail.
