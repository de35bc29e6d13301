# A rollback could undo the edits before a deletion by the second release

**Found by** a developer (a model), by reading. It is what remained of [an earlier bug](rollback-passes-earlier-deletion.md).

**How it showed.** The second release applied a file, took an edit, deleted the prefix and applied again. After the upgrade, the second `rollback --to previous` restored the first apply, without the edit.

**Cause.** That release stored neither that a version is a deletion, nor the retirement records from which it is inferred for the third. It looks like an apply of an empty file, for which that result is right.

**Fix.** The stored data cannot decide, so the rollback refuses and names both indexes. It does so only for a version that no record classifies, that left the prefix empty, and that edits precede.

**Cost.** `--to previous` also exits with code 3 at a real apply of an empty file by that release, if edits precede it.

**Test.** `TestPreviousRefusesToGuessWhetherTheSecondReleaseDeleted`.
