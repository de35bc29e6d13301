# The leadership kept returning to a voter that stalls

**Found by** an independent tester (a model).

**How it showed.** The only voter in `leader-region` paused for 1 s in every 9 s. It was deposed at each pause, and got the leadership back 5 s later. Each change discarded the
staging of a 100 MB `apply`, which never committed.

**Cause.** The return waited a fixed 5 s, and nothing remembered the pause or the lost leadership.

**Fix.** A voter whose ticks stall says so for 10 s, and the return waits twice as long after each lost leadership; see [leader health](../../leader-health.md).

**Cost.** After one pause of 250 ms, the leadership returns 10 s later than it did. After repeated losses it stays away for up to 5 minutes, so writes may be slower by a WAN round trip.

**Tests.** `TestLeadershipDoesNotKeepReturningToAStallingVoter` and `TestReturnOfLeadershipWaitsLongerAfterEachCrash`.
