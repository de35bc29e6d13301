# The clock of the asked site set a token's lifetime for the whole cluster

**Found by** an independent tester (a model).

**How it showed.** After `token rotate --grace 2s` at a site that was an hour ahead, the voters went on accepting the previous secret. At a site that was two days behind, a rotation made both secrets invalid at once.

**Cause.** The node that took the request computed the deadlines from its own wall clock, which only voters must keep correct.

**Fix.** It waits for the leader's last block, and uses its own clock only if that is within a second of the block's time. Otherwise it takes the time of the next block, since the last one may precede an outage.

**Cost.** One more round trip to the leader, and up to a heartbeat interval with a wrong clock.

**Test.** `TestTokenLifetimesCountFromTheLogTime` failed without the fix.

**Replaced.** That fix [expired new tokens after a step of all clocks](new-token-is-expired-after-clock-step.md). The leader now reports the time.
