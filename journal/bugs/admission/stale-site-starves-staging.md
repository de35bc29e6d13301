# A site that a steady load kept stale stopped every large transaction

Found by an independent tester (a model), in the review of [slow sites that keep counting](../../admission-incompressible.md#sites-that-fall-behind-anyway). It was never released.

**How it showed.** One token wrote random values at half the guaranteed rate, which left a site with 10 Mbit/s stale. Another team's `apply` of 7 MB timed out after 36 s. The previous release gave up on the site, and took 8 s.

**Cause.** The site kept counting, so the window stayed closed. Without the window, staging gets what small writes leave of the guaranteed log, and random values leave nothing.

**Fix.** While the slowest replica is stale, no token floods, and small writes alone exceed the guaranteed log, staging gets that rate beside them. Waiting could not make the site fresh.

**Left.** While such a site is behind by less than 3 s, staging still waits for it, as in the previous release.

**Test.** `TestStagingDoesNotWaitForASiteThatASteadyLoadKeepsStale` fails without the fix.

**What it caused,** [since fixed](staging-keeps-recovering-site-stale.md). In the model, a site that carries such a load, and is stale only because it paused, stays stale for as long as the staging lasts (`TestStagingWaitsForAStaleSiteThatCarriesTheSteadyLoad`).
It takes a site with less than the link for values that do not compress. An independent tester (a model) wrote a script for it, but did not count it as a regression.
I also required that the site had applied less than the small writes for 8 s, and then less than 1.1 times them. Both passed the model, but the script's site carries almost all of the load, so its `apply` took over 30 s again.
