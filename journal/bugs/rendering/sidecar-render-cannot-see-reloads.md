# In its own PID namespace, `render` sees neither a reload of HAProxy nor the old workers of nginx (open)

**Found by** an independent tester (a model).

**How it showed.** HAProxy admitted an address for 0.3 s after `--wait` had confirmed its block. nginx stopped answering after about 35 reloads.

**Cause.** Both checks read the process table.

**Fix.** None. `--wait` now counts that HAProxy as unconfirmed, and `render` warns about that nginx. The old worker's socket does not show a reload, and the master's socket would need a new flag. Watching the file for readers was rejected by reasoning: it cannot tell HAProxy from a backup, so any program that polls the file would fail every wait. Failing each such wait would break every sidecar at its upgrade.

**Cost.** None.

**Tests.** `TestInvisibleProcessesAreReported`.
