# `import` moved `expires_at` by its host's clock error and by its wait

**Found by** an independent tester (a model).

**How it showed.** Deadlines were 20 s late behind a write rate. From a host whose clock was two hours ahead, every key expired two hours early.

**Cause.** The API took only a `ttl`, so the commands converted a deadline with their own clock, and dropped the entries that looked expired.

**Fix.** A put may have `expires_at`. The leader skips one that has passed, and counts the skipped puts for `import`, which had counted permanent keys in a read before its commit.

**A consequence.** A restored block is told from the rule set's keys by its deadline, which used to be unique because it drifted. An applied export would now repeat it. So a requested deadline is cut to a whole microsecond,
and a restored block never has one.

**Cost.** An `import` with expiring entries needs an upgraded node and leader.

**Test.** `TestImportStoresDeadlinesExactlyAndCountsWhatItCommitted` and `TestRestoredBlockJoinsTheRuleSetWithItsOwnDeadline`.
