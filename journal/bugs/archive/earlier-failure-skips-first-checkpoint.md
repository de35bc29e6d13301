# An earlier failure made the archiver skip the first checkpoint after a restore

Found by a model, by reading.

**How it showed.** One archiver failed to store a checkpoint for 2 minutes, and a second stored it. After a later restore the first took the newest checkpoint at once, and recorded a gap.

**Cause.** Only the archiver's own success cleared `skipsOldest`.

**Fix.** The failures belong to the position from which a checkpoint was needed, and are forgotten when that changes. It costs nothing.

**Test.** `TestFailuresBeforeARestoreDoNotSkipItsFirstCheckpoint`.
