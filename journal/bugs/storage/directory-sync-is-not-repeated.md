# A failed sync of a new directory was not repeated

A developer (a model) found it by reading. It was shown in a Go test only.

**Cause.** `CreateDirectory` returned at once if the directory existed. After a failed sync of the parent, or a crash before it, the next call reported success for a name that a power loss could remove, with every file below it. The store and its log had the same shortcut.

**Fix.** No caller uses a directory before the call succeeds, so such a directory is empty. `CreateDirectory` syncs the parent of every empty one. Removing the directory after the failure would not cover a crash, and can fail too.

**Test.** `TestCreateDirectoryRepeatsAFailedSync`.

**Cost.** Each call reads the directory, and syncs once more while it is empty.
