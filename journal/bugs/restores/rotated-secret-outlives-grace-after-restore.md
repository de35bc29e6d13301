# A rotated secret outlived its grace period at a site after a restore

**Found by** an independent tester (a model).

**How it showed.** A token was used at a site, rotated after the backup, and not used there again until after a restore. That site then accepted the previous secret without end.

**Cause.** The restore gave the backup's record the later expiry and kept its index. A cached caller reloaded its record only for a higher index.

**Fix.** It also reloads the record in each new history.

**Test.** `TestCallerTakesTheExpiryOfARestoredRecord`.
