# An old Lua worker skipped its catch-up after an outage

**Found by** an independent tester (a model). 40c47cac has no catch-up.

**How it shows.** nginx reloads while its node is down. After the node's return, an old worker's next lookup admits an address whose block `--wait` has confirmed.

**Cause.** `catch_up` does not wait while `is_failing` is set. The flag dates from before the reload, and nothing retries until a lookup comes.

**Fix.** An old worker [reads its successor's cache](../../lua-old-workers.md), and asks no node while there is one. Without one, only a failure within the last second lets a lookup skip the wait.

**Cost.** While nginx quits and every endpoint hangs, the first lookup after a pause waits up to 5 s.

**Test.** `TestOldLuaWorkerHasAChangeAfterAReloadDuringAnOutage`.
