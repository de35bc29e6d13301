# `EXPIRE GT` shortened a block at a site with a fast clock

**Found by** an independent tester (a model).

**How it showed.** At a site that was 2 h ahead, `EXPIRE k 2 GT` replaced a lifetime of an hour, and `TTL` said 0.

**Cause.** The remaining lifetime was a deadline in the log's time minus the site's wall clock.

**Fix.** Both use the time of the state's last block, and `TTL` also subtracts the staleness. The lifetime that is left lies between those two values. `GT` does nothing below
that range, and within it sets the upper end, so the key outlasts both deadlines.

**A wrong guess.** The first fix compared only with the upper end, and claimed that any error made a key expire later. Another tester (a model) showed that `GT` then dropped an
extension at a site that lagged.

**Tests.** `TestLifetimesUseTheTimeOfTheLog` and `TestExpireGTAtALaggingNodeNeverEndsAKeyEarly`.
