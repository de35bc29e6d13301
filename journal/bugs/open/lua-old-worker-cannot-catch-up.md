# An old Lua worker that cannot catch up admits a confirmed block

**Found by** an independent tester (a model). 40c47cac has no catch-up.

**How it shows.** An old worker answers from its last rules after 5 s if its node hangs, and at once in `set_by_lua`.

**Cause.** `catch_up` returns at its timeout or in a phase that cannot yield, and only the worker's successor reports.

**Untried.** Read the successor's cache file, which needs no yield, or raise an error if it has a later index.
