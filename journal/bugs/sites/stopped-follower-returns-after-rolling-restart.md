# A follower that had left was registered again after a restart of its upstream

**Found by** an independent tester (a model).

**How it showed.** A follower stopped while one of its upstreams was down. After a restart of the other one, every wait failed for it for 5 minutes. With an administrator's token, the same happened through the voters' copy of a dead upstream in another site. That was a regression from the fix that waits for a follower at the site that it serves.

**Cause.** Only the entry that has left overrides the other upstream's entry, and the registry's file omitted it.

**Fix.** The file keeps each departure for the follower's timeout, in the field `departures`, which the previous release ignores.

**Cost.** A few entries more in the file and its copies.

**Test.** `TestDepartureOfAFollowerOutlastsARestart`.
