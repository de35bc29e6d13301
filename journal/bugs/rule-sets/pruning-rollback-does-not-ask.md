# `rollback --prune` emptied a rule set without asking

**Found by** an independent tester (a model).

**How it showed.** With one key in a nested rule set, it deleted all 100 keys of the outer one and exited 0.

**Cause.** With `--prune`, the keys that a rollback keeps in nested sets counted as keys that remain.

**Fix.** They no longer do.

**Test.** `TestPruningRollbackAsksAlthoughANestedRuleSetStays`.
