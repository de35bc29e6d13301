# Nested version marks exhausted the leader's memory

Found by an independent tester (a model).

A token marked 300 nested prefixes of one 16 MiB value and replaced it. Three voters ran out of memory.

**Cause.** Each marked prefix keeps its own copy of the previous value. The limit applied to one prefix, and the total was measured only after the evaluation.

**Fix.** A new mark may put a key under at most 8. Running evaluations also charge each undo entry to one counter before they build it, within the 1 GiB that large transactions may hold.
That covers marks that are already stored, and concurrent transactions. Measuring in a pass of its own would have lengthened the lock.

**Tests.** `TestNestedMarksAreLimited`, `TestUndoRecordsAreCountedBeforeTheyAreBuilt`. The original case then peaked at 959 MiB.

**Cost.** The limit of 8.
