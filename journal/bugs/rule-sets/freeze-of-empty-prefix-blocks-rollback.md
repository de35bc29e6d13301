# A freeze of an empty prefix refused an outer rollback

**Found by** an independent tester (a model).

**How it showed.** With `routes/eu/` frozen and empty, a rollback of `routes/` between two versions with no common key exited 6.

**Cause.** Such a change is committed as one prefix delete, and a freeze refused whatever overlapped it.

**Fix.** A freeze refuses a transaction only if that puts one of its keys or deletes a stored one.

**Test.** `TestFreezeOfAnEmptyPrefixRefusesOnlyItsOwnKeys`.
