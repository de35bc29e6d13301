# A crashed follower that returned on an earlier or copied directory failed every wait for 5 minutes

**Found by** an independent tester (a model).

**How it showed.** The follower was current, and `--wait` reported its dead process until that expired.

**Cause.** An earlier fix took a directory that is older than a silent namesake for proof that the two had run side by side.

**Fix.** An upstream counts a directory's age only if its table has an entry with that directory under the same name.

**Cost.** A follower that restarts, and then reports to an upstream that has no entry of its directory, replaces a hung namesake, as in the previous release.

**Test.** `TestOnlyARestartOnTheRegisteredDirectoryKeepsASilentNamesake`.
