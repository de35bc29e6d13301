# A deleted shared file could go back to an older index

**Found by** an independent tester (a model). It is what remained of [an earlier bug](wait-passes-after-rendered-file-is-overwritten.md).

**How it showed.** Two `render` processes shared a file, and one had only a cut-off endpoint. Another program deleted the file, and that process recreated it at its older index. The other replaced it in about a second.

**Cause.** The recorded index protected only a file that existed, so that a cut-off site could create a missing one.

**Fix.** It protects a deleted file too. A running process also remembers the index that it last read, in case the record is deleted with the file.
A cut-off site still recreates a file that was rendered from its own node, which is never behind it. A restored or replaced cluster still overrides the index.

**Cost.** If every endpoint is behind the recorded index, a deleted file stays missing until one catches up, or the operator also deletes `.NAME.state`. The error says so.

**Tests.** `TestDeletedFileIsNotRecreatedAtAnOlderIndex` and `TestDeletedFileFollowsAReplacedCluster`.
