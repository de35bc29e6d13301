# A crash after a catch-up brought back the old estimate of staleness

**Found by** an independent tester (a model), as a remaining regression of [the proofs of staleness](bug-unsigned-confirmations.md).

**How it showed.** A site with `serve-stale-on-start` caught up from a cut-off site, and was killed 3 s later. It then refused reads with a staleness of 58 s, for a state that was 16 s old.

**Cause.** At a start, the saved time was paired with the store's position instead of the saved one. So the later blocks did not count as newer.

**Fix.** It is paired with the saved position.

**Test.** The last case of `TestSiteThatCatchesUpFromACutOffSiteEstimatesItsNewState`.
