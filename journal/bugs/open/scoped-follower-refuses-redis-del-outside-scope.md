# A scoped follower passes on only some Redis writes outside its scope

**Found by** an independent tester (a model). **Not fixed yet.**

40c47cac refuses all three commands for this token. Promise: the known issue was removed, and CHANGELOG.md says that permitted writes pass.

**Steps.** `SET block/a 1` is OK. `DEL block/a` gets `not_stored`, so a client can add a block but not lift it. `HSET` commits and answers `outcome_unknown`. `EXPIRE`, `PERSIST`, `UNLINK` and `SADD` of two members also get `not_stored`. An administrator's token gets the same.

**Cause.** These commands read the local state, for their plan or for their count.

**Untried fix.** Relay that read to the upstream with the client's token. Otherwise refuse `HSET` before its commit, and list the commands in redis.md and the known issues.

**Test.** The reproducer `scoped-follower-refuses-redis-del-outside-scope`, which is expected to fail.
