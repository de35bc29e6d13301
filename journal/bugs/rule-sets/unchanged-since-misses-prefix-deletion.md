# `--if-unchanged-since` missed a deletion of the prefix

**Found by** seed 376 of `TestConcurrentCommandsMatchASerialOrder`.

**How it showed.** A rule set was empty at the reviewed index. A key was put, and `del --prefix` committed during the `apply`, which succeeded. The manual says that any applied version counts as a change.

**Cause.** The leader looked for a later mark and for different keys. A deletion puts no mark, and this one restored the reviewed keys.

**Fix.** The condition is also false if the newest applied version is a later deletion.

**Test.** `TestPrefixDeletionIsAChangeEvenIfItRestoresTheReviewedKeys`.
