# A read-only token made another team's `--wait` pass

**Found by** an independent tester (a model).

**How it showed.** 128 failed `render --once` runs of another prefix filled a node's table. A real `render` could not register, so `apply --wait` passed although it had rejected the change.
Any reader of a prefix could also unregister, or report for, another token's dead `render`.

**Cause.** Registrations had no owner, and a refused one left no trace.

**Fix.** A registration belongs to the token name that made it, or to whoever knows its file ID. Only they, or a writer of the prefix, can remove it. A full table drops from the token
with the most entries. One overflow entry, with the common prefix of the dropped renderers, then fails their waits.

**Rejected.** 128 entries for each token: the size of a status, which every poll carries, would have no bound.

**Cost.** `site forget-render` needs more than the right to read. A `render` that gets both another token name and another file ID leaves a silent entry to unregister.

**Tests.** `TestNoTokenDisplacesTheRenderersOfAnother` and `TestOnlyItsOwnerOrAWriterRemovesARenderer`.
