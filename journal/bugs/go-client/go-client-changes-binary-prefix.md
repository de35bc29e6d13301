# The Go client changed a prefix that is not UTF-8

**Found by** an independent tester (a model), as a lead from the code.

**How it showed.** A `Txn` whose `KeepVersions` or `RuleSet.Prefix` was not UTF-8 succeeded, and marked another prefix.

**Cause.** JSON replaces such bytes with U+FFFD. [The earlier fix](../rule-sets/binary-prefix-of-policy.md) checked only the freezes of a transaction.

**Fix.** The client refuses both with `InvalidRequest`. `RuleSet.PrefixBase64` takes such a prefix.

**Test.** `TestTxnRefusesAPrefixThatJSONWouldChange`.

**Cost.** None.
