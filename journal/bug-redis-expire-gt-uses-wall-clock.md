# `EXPIRE GT` shortened a block at a site with a fast clock

**Found by** an independent tester (a model).

**How it showed.** At a site that was 2 h ahead, `EXPIRE k 2 GT` replaced a lifetime of an hour, and `TTL` said 0.

**Cause.** The remaining lifetime was a deadline in the log's time minus the site's wall clock.

**Fix.** Both use the time of the state's last block. `TTL` also subtracts the staleness. `GT` and `LT` do not, so that any error makes a key expire later,
never earlier.

**Test.** `TestLifetimesUseTheTimeOfTheLog`.
