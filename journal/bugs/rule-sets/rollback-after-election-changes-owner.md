# After an election, a rollback gave a feed's keys to another owner

**Found by** an independent tester (a model).

**How it showed.** A feed and a temporary block had the same `expires_at`. After a leader change, a rollback restored both. The next `apply` kept the entries that its input lacked, as if they were temporary blocks.

**Cause.** A restored block is told from the rule set's keys by a deadline that is no multiple of 1 µs, while a named deadline is one. The rollback added the clock steps, which are not, so both kinds got the same deadline.

**Fix.** The steps that a named deadline gets are rounded up to 1 µs, and the deadline of a `ttl` never becomes a multiple.

**Test.** `TestRollbackAfterAClockStepKeepsTheOwnersOfEqualDeadlines`. The tester's script passes.
