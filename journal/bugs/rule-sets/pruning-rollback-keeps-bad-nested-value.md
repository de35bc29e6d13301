# `rollback --prune` kept a bad expiring value in a nested rule set

**Found by** an independent tester (a model).

**How it showed.** With `f/n/` marked, `apply --prefix f/ --ttl 1h --prune` wrote a good and then a bad file. `rollback --to previous --prune` restored `f/a`, but kept the bad `f/n/a`.

**Cause.** An outer `apply` recorded no owner in the nested rule set, so its expiring keys there counted as temporary blocks.

**Fix.** Every publication is also one of each nested rule set that it changes. That had held only for a rollback.
A second tester (a model) showed that such a nested version was not always known as a renewal. It now has the digest of its own `ttl` entries.

**Cost.** Such an `apply` is one of the nested set's kept applied versions, and a concurrent `apply` of that set exits with code 4.
Keys that an earlier release wrote in this way remain temporary blocks until they are written again or expire.

**Tests.** `TestPruningApplyIsAVersionOfTheNestedRuleSet`. The model of `TestConcurrentCommandsMatchASerialOrder` has such versions, but its pruning applies put no nested key.
