# The Lua cache stopped after an aborted upgrade of nginx's binary

**Found by** an independent tester (a model). 40c47cac has no cache.

**How it shows.** After SIGUSR2, and SIGTERM to the new master, waits pass while the cache gets no change. A reload while the node is down then lifts confirmed blocks.

**Cause.** The old first worker left the file to the announced one until that had recorded its exit, which a fast shutdown never does.

**Fix and cost.** The same as for [a shared volume](lua-containers-with-one-cache-volume-fail-waits.md): a report depends on the file's content, not on its writer.

**Test.** `TestLuaCacheContinuesAfterItsWriterIsTerminated`.
