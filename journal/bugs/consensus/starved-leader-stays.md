# A leader that was short of CPU kept leading

**Found by** an independent tester (a model).

**How it showed.** The leader's host got 15% of the CPU that it needed, between pauses of 150 ms. It kept leading beside two healthy voters, and 9 to 45% of the rated load failed.

**Cause.** The leader knew of its late ticks, but used that only to lengthen its own timeouts.

**Fix.** A leader that has lost over half of its time for 2 s transfers to a voter that loses little; see [leader health](../../leader-health.md).

**Cost.** One `getrusage` call for each tick of 10 ms, on voters. Where a CPU quota starves whichever voter leads, each leads once, and then again at growing intervals.

**Tests.** `TestStarvedLeaderResignsOnlyForAStableVoter` and `TestBusyLeaderStays`.
