# `diff` judged expiry by its own host's clock

**Found by** an independent tester (a model).

**How it showed.** With a clock that was 2 h fast, `diff` omitted an entry that `apply` added.

**Cause.** The plan compared deadlines with the local time.

**Fix.** The description of a rule set, which the plan already reads, has the cluster's time.

**Cost.** None. With a node of 40c47cac it still uses the local clock.

**Test.** `TestPlanJudgesExpiryByTheClustersTime`.
