# The Lua module's `max_staleness` understated the age

**Found by** an independent tester (a model).

**How it showed.** Behind a slow link, nginx answered from rules of 22 s with `max_staleness = 6`. After its clock stepped back, it raised no error for the length of the step.

**Cause.** Each line counted as at most 3 s old when it was read, by the wall clock.

**Fix.** The worker asks the node for its index and staleness beside the watch, and counts the rules as that fresh once the watch has passed that index. A time in each line would have changed the protocol, and missed the backlog inside the node. All durations use `CLOCK_BOOTTIME`. The Go client uses a line's staleness only to schedule a check for a failover, so it is unchanged.

**Cost.** With `max_staleness`, up to two small requests a second from each worker.

**Tests.** `TestLuaMaxStalenessCountsTheBacklogOfTheWatch`. Only the tester's script steps the clock.
