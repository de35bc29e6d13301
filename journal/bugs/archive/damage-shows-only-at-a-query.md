# Damage in the archive showed only at a query

Found by an independent tester (a model), from this journal.

**How it showed.** With a damaged page or chunk, or a deleted segment that an index named, the newest state was not restorable, and no alert fired.

**Cause.** The archiver's periodic check read only headers.

**Fix.** It also reads the next 16 MiB of the newest checkpoint and the log since, in rotation. At damage it logs the object's name, records a gap and stores a checkpoint, while the nodes can still supply one.

**Cost.** At most 2.3 GB and 37,000 reads a day, and one step at each start.

**Later.** [Older objects and large checkpoints](older-objects-are-never-verified.md).

**Tests.** `TestArchiverFindsDamageThatARestoreWouldMeet`.
