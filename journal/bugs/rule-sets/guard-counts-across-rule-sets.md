# A nested rule set diluted a guard, and an expiry passed a guard on another prefix

**Found by** an independent tester (a model).

**How it showed.** 5,000 keys in a nested rule set let a file lose 45% of its 100 keys under a 20% guard. With the guard above a feed, `apply --ttl 2s` emptied it.

**Cause.** The percentages took the guard's prefix for the rule set. Nested keys counted as its own, and any other rule set's expiring keys as temporary blocks.

**Fix.** Each key is classified by the innermost mark that covers it, wherever the guard is, and each rule set is measured against its own keys. The earlier measures still apply.

**An exception.** A plain `put` of a new key into a rule set below the guard is measured only against all rule sets. Otherwise automation could never add the second key of its nested rule set under `--max-add-percent 50`.

**Cost.** A small nested rule set is now held to the percentages, so deleting one of its four keys fails a 20% guard. Each guarded write seeks the marks above the guard's prefix.

**Test.** `TestGuardMeasuresEachRuleSetByItself`.
