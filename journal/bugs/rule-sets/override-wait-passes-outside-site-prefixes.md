# The wait of an override passed at a site that does not store its key

**Found by** an independent tester (a model).

**How it showed.** `override put waf/mode --only site=shop --wait` exited with 0, although the followers of that site store only `routes/`.

**Cause.** A scoped follower confirms every index. Only the wait of a rollout compared its keys with the scopes.

**Fix.** The result of a wait has the prefixes that each confirmed site stores, and the command compares the keys that it has put.

**Cost.** None. A node of 40c47cac reports no prefixes, so a wait there passes as before.

**Test.** `TestWaitOfAnOverrideFailsAtASiteThatDoesNotStoreIt`.

**Wrong guesses and rejected options.** The first attempt omitted the prefixes with `names_only`, which the command uses, so nothing changed. A refusal at the leader would forbid preparing an override before a scope is widened.
