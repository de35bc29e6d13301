# An etcd watch at the current revision is canceled as compacted

**Found by** an independent tester (a model).

**How it showed.** In an idle cluster whose last write was a restore, or a large import that has left the log, a watch at the current revision was canceled.
`compact_revision` named that same revision, so a client that resumed there looped until the next write.

**Cause.** The node has the state at that revision, but not the transaction or the state before it.

**Fix.** Only in part. `compact_revision` now names the next revision in that case, which can be watched.

**Still open.** The watch at the revision itself is canceled. Its puts could be read from the state, but its deletes are unknown, and a watch that silently
omits them would leave a client with deleted keys.

**Test.** `TestWatchCanResumeAtCompactRevision`. `TestWatchAtTheRevisionOfASnapshot` is expected to fail.
