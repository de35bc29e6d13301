# An ephemeral rendered file became permanent at a follower with an empty disk

**Found by** an independent tester (a model).

**How it showed.** After a crash and a return with an empty directory, waits failed for the file until `site forget-render`.

**Cause.** Neither the follower's report nor the upstream's registry had the duration.

**Fix.** Both carry it, and the recovered record counts it from the follower's start.

**Cost.** A few bytes for each file in a report. A file that has passed through 40c47cac still returns as permanent.

**Test.** `TestRecoveredRendererKeepsItsEphemeral`.
