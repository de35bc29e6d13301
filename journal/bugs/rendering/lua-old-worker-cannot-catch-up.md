# An old Lua worker that could not catch up admitted a confirmed block

**Found by** an independent tester (a model). 40c47cac has no catch-up.

**How it shows.** An old worker answers from its last rules after 5 s if its node hangs, and at once in `set_by_lua`.

**Cause.** `catch_up` returns at its timeout or in a phase that cannot yield, and only the worker's successor reports.

**Fix.** An old worker [reads its successor's cache](../../lua-old-workers.md), and asks no node while there is one. If the successor cannot write that file, a lookup that cannot ask a node raises an error.

**Cost.** See that entry. [One case](../open/lua-old-worker-misses-successor-of-another-user.md) remains.

**Tests.** `TestOldLuaWorkerNeedsNoNodeForAConfirmedChange`, `TestOldLuaWorkerFailsIfItsSuccessorCannotWriteTheCache`.
