# A vouch lost the writes that a site with a damaged checkpoint or log held

**Found by** a developer, by reading the code.

**How it showed.** Three voters returned to old images and were vouched for. The only newer site had one wrong byte in its chunk files, or in its log, for 45 s. The new history started
without its 2,000 writes, although the site ran throughout.

**Cause.** The leader waited only for two listed reasons why a newer source supplies nothing: no capacity, and an earlier release. For any other it gave up after 30 s.

**Fix.** The reason no longer matters. Catch-up keeps the head of each peer that was ahead at its last poll, also while it excludes that peer for invalid data, and the leader waits while there is one.
Each vouched voter that needs that state raises an alarm that names the peer.

**Cost.** A site that can never supply its state keeps writes refused until the operator stops it. They resumed 34 s after that; an exclusion can add a minute.

**The simulator** waits in the same way. Seeds 243 and 767 then did not converge, because its replicas dropped their certified checkpoint, which `selectCheckpoints` keeps. The model now keeps it too.

**Tests.** `TestVouchWaitsWhileANewerPeerAnswers` and `TestStatusNamesTheSiteForWhichAVouchWaits` failed without the fix. `TestNewerPeerIsReportedWhateverItOffers` and
`TestNewerPeerIsReportedThroughoutItsExclusion` cover the report. On real processes, both kinds of damage lost the writes before the fix, and neither did after it.
