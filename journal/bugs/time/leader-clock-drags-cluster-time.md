# One leader with a wrong clock moved the cluster's time without bound

**Found by** an independent tester (a model).

**How it showed.** The leader's clock jumped an hour ahead for 100 s. With all clocks correct again, a put with an `expires_at` 7 s away was acknowledged and absent at once.

**Cause.** Block time slewed toward the leader's own wall clock, by 6 minutes an hour. The other voters were asked only at a start.

**Fix.** Each second the leader asks for the voters' wall clocks, which give bounds for their median. It slews toward its own clock only while that is within a second of both bounds,
and otherwise toward the nearest time between them. So if a bare majority disagrees, block time follows only the monotonic clock.

**Cost.** One call a second to each voter. A new leader follows its own clock until its first answers, which moves the time by about 0.1 s. The simulator does not model the bounds.

**Tests.** `TestBlockTimeSlewsTowardTheMajoritysClock` failed without the fix. `TestBlockTimeFollowsOnlyAMajoritysClock` covers the rule.
