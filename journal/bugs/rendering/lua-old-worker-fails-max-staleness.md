# An old Lua worker exceeded `max_staleness` in an idle cluster

**Found by** an independent tester (a model). It predates the catch-up of old workers.

**How it shows.** An old worker answers 500 just after a successful catch-up, if the cluster's index has not advanced for `max_staleness`.

**Cause.** Only the loop in `follow_watch` advances `fresh_at`, and it does not run if the worker already has the node's index.

**Fix.** It takes the age from [its successor's cache](../../lua-old-workers.md). If that is too old, it asks a node, and the headers of that watch count as a barrier.

**Cost.** None was seen.

**Test.** `TestOldLuaWorkerMeetsMaxStalenessInAnIdleCluster`.
