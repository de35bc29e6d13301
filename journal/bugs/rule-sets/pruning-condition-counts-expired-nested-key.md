# A first pruning `apply` failed its condition for a key that was gone

**Found by** a developer (a model).

**How it showed.** A temporary key of a nested rule set was put and expired, and `--if-unchanged-since` failed.

**Cause.** With `--prune`, every write to a nested rule set counted, although outside any rule set the keys themselves are compared.

**Fix.** There, only changes of nested entries count. The comparison covers the visible temporary values, and now the hidden ones too. A nested entry that was put and deleted still counts, as in any rule set.

**Cost.** A scan of the hidden values.

**Test.** `TestPruningConditionOutsideRuleSetsIgnoresAnExpiredNestedKey`, `TestPruningConditionOutsideRuleSetsSeesNestedTemporaryValues`.
