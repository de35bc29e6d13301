# A large temporary value kept a finished rollout from becoming a version

**Found by** an independent tester (a model).

**How it showed.** A `put --ttl` of 300,000 bytes on a key that a rollout added with a `ttl` was accepted. After the finish, each `apply` and `rollback` of the prefix exited with code 4.

**Cause.** An expiring entry may hide at most 256 KiB. A write was checked against the entry of the base, but not against the staged one.

**Fix.** The write is checked against the values that the key will have after the finish, with the function that the completion uses.

**Cost.** Two lookups for each temporary put of a staged key.

**Test.** `TestRolloutTakesNoTemporaryValueThatItsVersionCouldNotHide`.
