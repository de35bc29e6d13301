# A key of a slow transaction expired early while the clock slewed

**Found by** an independent tester (a model), in a record check.

**How it showed.** With the leader's clock an hour ahead, a key with a `ttl` of 25 s in a transaction that took 14 s was gone 23.8 s after it was sent.

**Cause.** The deadline counts from the request's arrival. A logged clock step delays only the keys that were committed before it, so the steps in between were lost.

**Fix.** The leader logs a step only after the waiting transactions with deadlines that arrived before it, and does not slew forward meanwhile. Later arrivals do not hold that step, so the slew cannot starve.

**Rejected.** Logging the missed steps again after the commit would delay every other key, by more than the elapsed time if slow transactions overlap. The deadlines cannot be rewritten, because they are already staged.

**Cost.** Block time gains 100 ms for each such transaction instead of for each second.

**Test.** `TestSlewExpiresNoKeyOfASlowTransactionEarly`.
