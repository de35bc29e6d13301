# A flood that several tokens shared made a narrow site stale

**Found by** an independent tester (a model). The previous release has it too.

**How it showed.** Four tokens together wrote 3 MB/s of random values. A site with 10 Mbit/s fell 25 s behind, against 2.9 s with one token.

**Cause.** A flood was found early only by a token's own debt, and none of them had any. The first refusal came when the site was already stale.

**Fix.** The leader also counts the requests of all tokens against the guaranteed rate. The site's staleness then peaked at 3.1 and 3.0 s in two runs, once at the start, and stayed under 2 s afterwards.

**What failed.** With only that, a steady load of four tokens stayed partly refused after a flood, in 2 of 10 seeds of the model. Each token was rechecked alone, and the price that the others paid got it refused again. All are now rechecked together.

**Cost.** Tokens that together exceed the guaranteed rate pay for their log beside an endangered site, although each is within that rate.

**Tests.** `TestFloodOfSeveralTokensLeavesANarrowSiteFresh` fails without the fix. `TestSteadyLoadOfSeveralTokensIsAccepted` and `TestSteadyLoadOfSeveralTokensIsAcceptedAgainAfterAFlood` cover the other side.
