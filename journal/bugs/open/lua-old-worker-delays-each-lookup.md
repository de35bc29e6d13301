# Each lookup of an old Lua worker waits for a hung first endpoint

**Found by** an independent tester (a model). It is a regression from the catch-up of old workers: 40c47cac never waits there.

**How it shows.** While the first of two endpoints hangs, every `get_rules` in an old worker takes 3 s.

**Cause.** `run_attempt` resets `attempt` to 0 after each completed watch, and each catch-up is one.

**Untried.** Start at the endpoint that last worked. That alone can answer from an endpoint that is behind the one that a wait has covered.
