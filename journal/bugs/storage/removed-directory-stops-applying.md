# A node applied nothing after its log's directory was removed

An independent tester (a model) found it. The node stayed ready, with no alarm.

**Cause.** Creating the next segment failed for good, and nothing took that for damage. Until then, syncs of the unlinked segment succeeded. The directories of the delta and the spool had the same fault.

**Fix.** A missing directory, or a last segment without a name, is damage. The local repair rebuilds the generation from the files that are still open. The spool and a chunk's repair create their directories again.

**Tests.** `TestStoreRecreatesRemovedDirectories`, `TestSpoolRecreatesItsDirectory`.

**Cost.** One `stat` for each sync of the store.
