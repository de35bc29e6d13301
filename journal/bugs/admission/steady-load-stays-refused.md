# After one stall, a steady load within the guaranteed rate was refused for good

Found by an independent tester (a model), in the review of [the price of a flood](../../admission-incompressible.md#floods). It was never released.

**How it showed.** One token wrote 2,500 random values a second beside a site with 10 Mbit/s. After the leader was paused for 1.2 s, 43% of its writes were refused until the end of the run.

**Cause.** Each refusal marks a token as flooding, and a flooding token pays for its compressed log. That price caused the next refusal, so the burst that the stall had queued was enough.

**Fix.** After 10 s, once the window has room, the token pays for its requests alone again. A real flood is then found anew.

**A first version** found it as at its start, 250 ms ahead of the rate. Another independent tester (a model) showed that a flood of 1.2 times the rate then made the site stale at each recheck.
A recheck now allows 50 ms; `TestRecheckOfASlightFloodLeavesTheSiteFresh` fails with 250. A flood within about a tenth of the rate still looks like a steady load for too long.

**Not built.** Measuring what the token offers: forwarders drop what the leader would refuse, and retries count twice. Charging the price only while a site lags: the refusals would then last as long as a load that the site cannot carry.

**Cost.** In a lasting flood of random values, the slowest site repeats the peak of the flood's start, instead of staying near 1 s. The model's bound of 2.7 s holds on its 20 seeds. A steady load is still refused in part for those 10 s, and until the site is current.

**Test.** `TestSteadyLoadIsAcceptedAgainAfterOneBurst` fails without the fix. In the tester's script every write is accepted again 12 s after the pause.
