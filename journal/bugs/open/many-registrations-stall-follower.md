# About 1,000 simultaneous registrations stall a node

**Found by** an independent tester (a model). It is much worse since the limit rose from 128 to 1,024 renderers. 40c47cac's module does not register.

**How it shows.** With 990 registrations at once, a follower is 8 s stale. With `ephemeral = 3`, live registrations expire and return, and 3 of 4 runs had not recovered after 30 s or more. A replica stayed fresh, but failed every wait. 510 registrations passed. The host was loaded.

**Cause.** From the code, not profiled: each new or expired registration saves and syncs the whole registry under the table's mutex, in time quadratic in the records. The follower's poll needs that mutex for its status, and `receivedAt` is taken before the wait for it.

**Untried.** Let concurrent reports share one save outside the mutex, serve the status from a snapshot, and take the time after the lock.
