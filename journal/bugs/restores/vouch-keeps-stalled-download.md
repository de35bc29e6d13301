# A vouched leader with a stalled download ignored a site's newer log

**Found by** an independent tester (a model).

**How it showed.** The surviving voters were downloading a snapshot when its only holders lost their disks. A healthy site held one later write than the survivors. The leader fetched nothing,
and started the new history without that write.

**Cause.** A download needs only the log after its target, and could move only to a checkpoint beyond the store's head. The site had no such checkpoint, only the log.

**Fix.** Once catch-up uses outdated sources, it discards a download whose missing chunks nobody offers if a source offers the block after the store's head. It then also prefers the log to a cheaper snapshot.

**Cost.** If a holder of the discarded target returns, that download starts again.

**Test.** `TestStalledDownloadYieldsToTheLogOfAnOutdatedSourceAfterAVouch` failed without the fix. The tester's script passes.
