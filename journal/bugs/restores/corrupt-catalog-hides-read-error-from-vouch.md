# Other damage hid a read error from a vouched voter

An independent tester (a model) found it. The only voter with data had a vouch, a corrupt catalog, and `EIO` on its manifests for 12 s. It began an empty history.

**Cause.** The store reported only the catalog's error, or the last manifest's, so the [check for read errors](vouch-discards-raft-log-after-read-error.md) passed.

**Fix.** A read error on any manifest takes precedence. An error that is no damage fails the start, as it does with an intact catalog.

**Test.** `TestOtherDamageDoesNotHideTheReadErrorOfAManifest`.
