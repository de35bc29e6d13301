# A stage skipped a site with one replica in maintenance, and missed an outage of 13 s

**Found by** an independent tester (a model).

**How it showed.** The check never got a canary whose first replica was in maintenance, although its second served the rollout. A canary that was stopped for 13 s passed.

**Cause.** Names of nodes were subtracted from names of sites. Sites were sampled every 5 s, and each sample then waited 10 s, twice from the second stage on.

**Fix.** A wait reports its result by site. Reviews run every second, and their waits run side by side for 9 s.

**Cost.** One renewal and one poll of the sites each second. An outage of between 9 and 10 s may fail a stage.

**Test.** `TestStageChecksASiteWithOneReplicaInMaintenance`, and the row "loss of the canary for 10 s" of `TestDriverFinishesOnlyAHealthyRollout`. Three older rows now expect their abort 1 to 3 s sooner.
