# A large transaction that was refused for memory could crash the leader

**Found by** an independent tester (a model), by reading. A test confirmed it; it was not run on real processes.

**How it showed.** A partly staged transaction was evaluated again and found the memory for decisions full. Its condition changed before the refusal was sent, and the
next evaluation panicked.

**Cause.** The refusal dropped the operations but kept the count of those that were staged.

**Fix.** Every refusal aborts the staging.

**Test.** `TestPartlyStagedJobSurvivesARefusalThatItsConditionOutdates`.
