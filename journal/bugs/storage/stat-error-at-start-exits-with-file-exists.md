# Two failed stat calls made a starting node exit with "file exists"

An independent tester (a model) found it, with two `EIO` results for `catchup/spool`.

**Cause.** `os.MkdirAll` discards the errors of its stat calls and returns the `EEXIST` of `mkdir`. The node repeats its start only after an I/O error or a full disk.

**Fix.** `fsutil.CreateUnsyncedDirectory` returns the error of the stat. The spool and `CreateDirectory` use it.

**Test.** `TestOpenReturnsTheErrorOfAFailedStat`.
