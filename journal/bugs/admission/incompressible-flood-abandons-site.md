# Under a flood of incompressible values, the leader gave up on a site and sped up

**Found by** an independent tester (a model).

**How it showed.** A lossy site that carries the rated load several times over fell 21 and 43 s behind. The model of a fleet reproduced it on all of 20 seeds, with 35 to 46 s after a minute.

**Causes.**

1. A flood always got the guaranteed rate in requests. Of random values that is 4.5 times the rated log, so the site fell behind.
2. A stale site that kept falling behind stopped counting, however much log it applied. So did one that dropped out of the live log. The leader then went at the speed of the others.

**Fix.** A flooding token pays the guaranteed rate for the log that it makes. A replica that applies the usual log of the guaranteed rate keeps counting, however stale it is, and also through a catch-up that follows without an interruption.
It still raises the alarm if it falls behind. [The decision](../../admission-incompressible.md) has the attempts.

**Cost.** While a site lags, a flood of random values gets what that site carries, which can be a quarter of the guaranteed rate. A site that a steady load of them has left behind holds large transactions at the guaranteed rate until it is current.
The alarm's text still says that writes no longer wait for the site, because commands of the previous release recognize the alarm by that text.

**Tests.** `TestIncompressibleFloodLeavesALossySiteFresh` and `TestSiteThatCarriesTheRatedLoadLimitsStagingHoweverFarItIsBehind` failed. `TestGuaranteedRateReturnsAfterAnIncompressibleFlood` guards the rate.
