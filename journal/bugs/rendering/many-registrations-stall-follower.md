# About 1,000 simultaneous registrations stalled a node

**Found by** an independent tester (a model). It was much worse since the limit rose from 128 to 1,024 renderers. 40c47cac's module does not register.

**How it showed.** With 990 registrations at once, a follower is 8 s stale. With `ephemeral = 3`, live registrations expire and return, and 3 of 4 runs had not recovered after 30 s or more. A replica stayed fresh, but failed every wait. 510 registrations passed. The host was loaded.

**Cause.** From the code, not profiled: each new or expired registration saves and syncs the whole registry under the table's mutex, in time quadratic in the records. The follower's poll needs that mutex for its status, and `receivedAt` is taken before the wait for it.

**Fix.** A report releases the mutex once between its change and the save, so that the waiting reports share one write. It still returns only after that write, and a status first saves the pending changes. In two runs of the reproducer, one on disk, every late wait passed, and 990 registrations took 49 revisions.

**Cost.** One save is still quadratic in the records and holds the mutex. The reproducer was not repeated at a replica or a voter.

**Test.** `TestConcurrentRegistrationsShareWrites`.
