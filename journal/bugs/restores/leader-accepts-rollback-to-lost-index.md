# The leader did not check a rollback's target against the lost indexes

**Found by** an independent tester (a model), by reading. It was not shown on real processes.

**How it showed.** In a test of the sequencer, a rollback to a lost index was not refused with `history_mismatch` if its `not_published_since` was an index of the new history.

**Cause.** The node that takes a request checks each index, but may still be in the lost history. It forwards only the highest as the base index, and the leader checked every other field but the target.

**Fix.** The leader checks the target too.

**Test.** `TestLeaderRefusesConditionsOnLostIndexes`.
