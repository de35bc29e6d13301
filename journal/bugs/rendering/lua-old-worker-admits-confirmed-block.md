# An old Lua worker admitted a confirmed block

**Found by** an independent tester (a model), in a review of the Lua module's registration.

**How it showed.** A connection from before a reload was admitted 15 s after `--wait` had confirmed its block.

**Cause.** A worker that is shutting down ends its watch and its reports, but still answers on its open connections.

**Fix.** `get_rules` in such a worker first follows a short watch up to the node's index. Keeping the watch was rejected: nginx never ends a worker with a running timer, and Lua cannot tell when the last connection has closed.

**Cost.** Those requests took 1 to 6 ms on loopback. They wait up to 5 s for endpoints that hang. The last rules stay in use if no endpoint answers, or in a phase that cannot wait.

**Tests.** `TestOldLuaWorkerAnswersFromAConfirmedChange`.
