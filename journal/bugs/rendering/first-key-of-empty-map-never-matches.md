# The first key of an empty HAProxy map missed its client

**Found by** an independent tester (a model).

**How it showed.** With `map_sub` and a client that was sending requests, `put --wait` passed, and HAProxy admitted that client until the next change.

**Cause.** HAProxy caches ordered lookups until an entry is added or deleted. A lookup between the last `add map` and `commit map` was cached as no match, and a commit over an empty version deletes nothing.

**Fix.** Each replacement first adds one entry to a version that is never committed. `cli_parse_commit_map` deletes all earlier versions, so the commit always deletes an entry. An entry in the current version would have been visible to lookups.

**Cost.** Two commands for each replacement.

**Tests.** `TestFirstKeyOfAnEmptyMapMatchesASubjectThatWasJustLookedUp`.
