# A large apply made the leader refuse other forwarded writes

**Found by** an independent tester (a model).

**How it showed.** While an apply of 900,000 keys was staged, an apply of another prefix through another replica took 82 s instead of 5 s, although the leader had 16,000 MiB.
A plain transaction got `outcome_unknown`. The fix of [large-apply-kills-each-leader](large-apply-kills-each-leader.md) had caused it.

**Cause.** The whole fleet's forwarded writes shared the pools that are sized for the clients of one node. One large apply holds all of its token's part until it commits.
The wait for memory was also longer than the timeout of the write.

**Fix.** Forwarded writes have pools of their own, which grow with the memory limit and count toward the same 32%. One token leaves an eighth to the others. The wait ends after 5 s.

**Cost.** None. On a leader of 2 GB the largest apply still leaves only about 100 MiB to other large writes, and they wait while the leader is near its limit.

**Test.** `TestLargestForwardedWriteLeavesRoomForOthers`.
