# An old Lua worker missed confirmed changes after a second reload

**Found by** an independent tester (a model). 40c47cac's waits do not cover the module.

**How it shows.** Two reloads each change `cache_directory`, and the node is down at the second. A worker from before both admits a block that was confirmed between them.
The tester also suspected, and a test then showed, that it misses every change after a restore and a second reload.

**Cause.** A new first worker discarded what its predecessor had recorded: it announced its own path before that file existed, and wrote its cache without the time of the return to a lower index.

**Fix.** It keeps the predecessor's path and `has_gap` in the announcement until it has saved a scan, and takes over that time from the cache's header.
A list of all earlier paths was rejected, because a leftover from before a restore would count as newer.

**Cost.** If the predecessor could not write its cache, a lookup in an old worker that cannot ask a node raises an error until that scan is saved.

**Tests.** `TestOldLuaWorkerReadsTheCacheOfAMiddleReload`, `TestOldLuaWorkerFollowsItsSuccessorToALowerIndex`.
