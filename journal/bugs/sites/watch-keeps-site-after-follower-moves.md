# A watch kept the previous site after its follower had moved

**Found by** an independent tester (a model).

**How it showed.** A watch with `Epilog-Site: ?` kept delivering the overrides of the previous site after the follower's token file was replaced.

**Cause.** The watch had replaced the node's site by its name, and compared that name with itself.

**Fix.** It also remembers the node's own site, and ends with `compacted` when that changes.

**Cost.** None.

**Test.** `TestWatchThatKeepsItsSiteNameEndsWhenItsFollowerMoves`.
