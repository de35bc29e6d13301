# A deleted shared file can go back to an older index (open)

**Found by** an independent tester (a model). It is what remained of [an earlier bug](bug-wait-passes-after-rendered-file-is-overwritten.md).

**How it shows.** Two `render` processes share a file, and one has only a cut-off endpoint. Another program deletes the file, and that process recreates it at its older index. The other replaces it in about a second.

**Cause.** The recorded index protects only a file that exists.

**Option that lost.** Refusing would leave a cut-off site without a file, and its proxy unable to start. Deleting the output is also the documented way to render from a stale endpoint. No other fix was attempted.

**Test.** `TestDeletedFileIsNotRecreatedAtAnOlderIndex` is expected to fail.
