# Watchers received a put that a guard forbids

**Found by** a developer (a model), as a lead. It then repeated on three voters and a replica.

**How it showed.** Under a schema guard, one transaction put an invalid value and then a valid one to the same key. It committed, and an HTTP watch received both puts.
So did a put of `0.0.0.0/0` followed by its delete under `--min-prefix-length`, and a put followed by a delete under a freeze. A consumer that hands each operation to a proxy
installs the forbidden rule for a moment, and one that parses each value fails at that transaction whenever it resumes. Reads, etcd watches and embedded watches show only the net effect.

**Cause.** Every rule judged the net effect of a transaction, but the log and the HTTP watch hold all its operations.

**Fix.** A `writeset.Set` also keeps the overridden puts. The rules on values and keys, and freezes, check them. The exemption of a rollback does not cover them.
Percentages and the rule on permanent keys still judge the net effect: they protect the state, and deleting a prefix to put it again is a documented use.

Dropping those puts from the log was the other option. It would change etcd's `version` of the key, and the operations that a watch shows for valid transactions.

**Test.** `TestRulesRefuseAPutThatALaterOperationOverrides`, for each of the eight rules.

**Cost.** Such a transaction is now refused. One with range deletes or repeated keys takes one more pass over its operations.
