# Each lookup of an old Lua worker waited for a hung first endpoint

**Found by** an independent tester (a model). It is a regression from the catch-up of old workers: 40c47cac never waits there.

**How it shows.** While the first of two endpoints hangs, every `get_rules` in an old worker takes 3 s.

**Cause.** `run_attempt` resets `attempt` to 0 after each completed watch, and each catch-up is one.

**Fix.** An old worker [reads its successor's cache](../../lua-old-workers.md), and asks no node while there is one. Without one, it stays at the endpoint that last worked.

**Cost.** None was seen.

**Tests.** `TestOldLuaWorkerNeedsNoNodeForAConfirmedChange`, `TestOldLuaWorkerStaysAtTheEndpointThatWorks`.
