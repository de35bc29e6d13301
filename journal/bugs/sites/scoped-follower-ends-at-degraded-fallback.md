# A scoped follower left a good upstream during a large value, and stayed at a degraded one

**Found by** an independent tester (a model).

**How it showed.** With upstreams at 4 MiB/s and 150 KiB/s, a follower lacked a value of 12 MiB after 40 s. The previous release had it after 7 s.

**Cause.** An earlier fix let the follower try each upstream once and stay at the last one, however slow. Both earlier rules counted moves, and neither measured anything.

**Fix.** The follower records the rate of each upstream that it leaves. Once it has tried all, it returns to one that was over twice as fast as the current one. Each return replaces a recorded rate by one that is less than half of another, so the returns end.

**Cost.** It still discards the first seconds of such a value. A first version returned before it had tried the third upstream, and so restarted the value once more.

**Test.** `TestUnresumableTransferEndsAtTheFastestUpstream`.
