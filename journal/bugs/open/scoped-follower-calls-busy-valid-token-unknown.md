# A busy scoped follower calls a valid token unknown

**Found by** an independent tester (a model). **Not fixed yet.**

40c47cac always does.

**Steps.** Read at a connected scoped follower, about 90 times per second, with a token that has no right in its scope. 366 of 500 reads get 401, which ends a client's failover. At 5 per second all get 421.

**Cause.** `authenticateToken` asks the upstream for each request, under the node-wide `tokenLookups` limit, and remembers nothing. The journal names the limit; followers.md says only "while it cannot ask its upstream".

**Untried fix.** Cache the hash of a confirmed token for a few seconds. When a scoped follower has not asked, answer with a code that continues the failover.

**Test.** The reproducer `scoped-follower-calls-busy-valid-token-unknown`, which is expected to fail.
