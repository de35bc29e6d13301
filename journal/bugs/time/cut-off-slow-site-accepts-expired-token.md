# A cut-off site with a slow clock accepted an expired token

**Found by** an independent tester (a model).

**How it showed.** A site's clock was an hour behind, and the site was cut off. It accepted a token 15 s after the voters had begun to refuse it.

**Cause.** A token expired by the wall clock or by the last block's time, and that stops when no block arrives.

**Fix.** The node continues the last block's time with its monotonic clock. It samples that once a second, so such a site refuses the token up to a second late.

**What cannot be fixed.** A site that starts with `serve-stale-on-start` while it is cut off and its clock is slow has no measure of the time that it was down.

**Test.** `TestTokenExpiresAtACutOffNodeWithASlowClock` failed without the fix.
