# The audit missed the deletion of a rule set beside a temporary block

**Found by** an independent tester (a model).

**How it showed.** A transaction deleted all 50 keys one by one, and left no entry.

**Cause.** It looked for the deletion of every key under the prefix, kept keys included.

**Fix.** It counts the rule set's own keys. It scans past kept keys only if the transaction deletes one of those, so lifting a block stays cheap.

**Test.** `TestAuditListsTheDeletionOfARuleSetBesideKeptKeys`.
