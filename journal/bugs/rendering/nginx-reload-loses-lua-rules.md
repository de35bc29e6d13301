# A reload of nginx lost the Lua module's rules and index

**Found by** an independent tester (a model).

**How it showed.** With the node down, every request got 500 after a reload. With two stale endpoints, the new workers took the older one and lifted a block.

**Cause.** A new worker started with no state and no lower bound.

**Fix.** The first worker keeps a file of the rules and of each later transaction. A new worker scans no older state, and serves the file if no endpoint is fresh. A shared dictionary was rejected: it needs a directive and a size, so the default would have stayed unsafe. The bound is the first worker's, which another can be ahead of for a moment.

**Cost.** That worker writes the rules after each scan, and makes two writes for each transaction.

**Tests.** `TestNewLuaWorkerHasTheLastRulesWhileTheNodeIsDown` and `TestNewLuaWorkerDoesNotReturnToAnOlderIndex`.
