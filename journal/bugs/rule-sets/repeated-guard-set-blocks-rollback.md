# Repeating `guard set` made the guard refuse a rollback

**Found by** an independent tester (a model).

**How it showed.** After an identical `guard set`, as a pipeline runs each time, the guard refused the rollback of a change that it had accepted.

**Cause.** A guard judges the undoing of changes from before its record was written, and the repetition wrote it again.

**Fix.** Setting an equal guard commits nothing.

**Test.** `TestRepeatedGuardDoesNotRefuseARollback`.
