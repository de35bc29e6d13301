# A follower without BBR fell behind at 5% loss

**Found by** an independent tester (a model), on real processes. The manual had excused it.

**How it showed.** With CUBIC at the upstream and a round trip of 20 ms, a follower was 27 s behind after 40 s of the rated load.

**Cause.** One connection of a loss-based congestion control carries about four packets in a round trip at that loss.

**Fix.** Such a stream takes [further connections](../../follower-subflows.md), which also has the costs. Every fault scenario with followers has 5% loss on their links again, the one that CI runs included.

**Tests.** `TestLossBoundConnectionTakesSubflows`, `TestSubflowsMultiplyTheRate`, `TestStalledSubflowDelaysTheStreamBriefly` and `TestOnlyLossWithoutAQueueBoundsAConnection`.
