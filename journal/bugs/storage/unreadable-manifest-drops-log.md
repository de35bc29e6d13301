# A transient error on a manifest, or in a migration, was taken for lasting damage

A developer (a model) found both while looking for the mistake behind [the deleted log](transient-log-read-errors-delete-acknowledged-writes.md). They were shown in Go tests only.

**Cause.** A start that could not read the newest manifest removed it, and used the checkpoint before it. If the log between the two was damaged or gone, recovery dropped every later block too. And a failed write or removal during a voter's migration from format 1 made its store provisional, which cannot resume that format.

**Fix.** After a read error on a manifest, a start or a resume removes nothing until it has replayed the whole log, which [was not enough](manifest-read-error-deletes-newest-checkpoint.md). Otherwise the store is provisional. Every error in a voter's migration fails the start, which the node repeats after an I/O error.

**Tests.** `TestUnreadableManifestStaysIfTheLogCannotReplaceIt`, `TestFailedMigrationAsksForAnotherStart`.

**Cost.** A node with both a permanently unreadable manifest and a damaged log starts empty, instead of at the last intact block.
