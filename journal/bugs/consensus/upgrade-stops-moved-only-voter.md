# The upgrade stopped an only voter that had once moved

**Found by** an independent tester (a model), in the review of [the previous fix](copied-voters-form-second-cluster.md).

**How it showed.** `--check` passed, and the upgraded voter then waited for `member confirm-move`.

**Cause.** 40c47cac never logged the new address of an only voter, so the new release takes it for a copy.

**Fix.** `--check`, and with it the reload, reads the member list from the Raft files, and refuses with the name of that command. The old program serves on. upgrade.md has the step.
Trusting the first start after an upgrade was rejected: a rehearsal of the upgrade on a copy is exactly such a start.

**Cost.** `--check` of a voter reads its Raft log. A restart without the check still waits for the confirmation.

**Test.** `TestCheckRefusesTheUnconfirmedAddressOfTheOnlyVoter`. The tester's script ignored the result of `--check`; its port follows the refusal's step, and then requires writes as before.
