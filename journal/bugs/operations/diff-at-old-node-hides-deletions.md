# A diff at an old node hid deletions

**Found by** an independent tester (a model).

**How it showed.** At a node of 2d8a7d4, `diff` listed no deletion, and the same `apply` deleted four expiring entries.

**Cause.** That node ignores the request for owners, and the command took each expiring key for another writer's.

**Fix.** The page says whether it has owners. Without them, `diff` refuses a prefix that has an expiring key. `apply` goes on, because the leader plans it again and an urgent one must not wait for an upgrade.

**Test.** `TestDiffRefusesExpiringKeysFromANodeWithoutOwners` failed without the fix.
