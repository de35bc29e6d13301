# A vouch put an aborted rollout back on the canary

Found by an independent tester (a model).

**How it showed.** A rollout was aborted while one voter and then the canary were down. The other two voters lost their disks. After the vouch the canary served the broken version again, for up to its `--revert-after`.

**Cause.** Only a restore applied `rollout.AbortAtRestore` to the first state of its history. A test even required that a vouch keeps the rollout, against the manual.

**Fix.** A vouch passes its overlay records through the same function. The abort is a transaction with an index of the new history, so no cache takes the record for the earlier one.
A restore streams a backup and a vouch edits a store, so the two share the rule and not the loop.

**Cost.** A vouch also ends a rollout that nobody had aborted. The operator starts it again.

**Test.** `TestVouchAbortsRolloutsAndKeepsOverrides` replaces `TestVouchKeepsARolloutAndItsID`, and shares its assertions with the test of a restore.
