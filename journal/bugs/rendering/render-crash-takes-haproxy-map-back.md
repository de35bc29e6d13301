# A crash of `render` took HAProxy's map back

**Found by** an independent tester (a model).

**How it showed.** `render` was killed with a block that only the running map had. Its successor scanned a stale endpoint, and replaced the map.

**Cause.** The scan was bounded by the file's index, which lags the map by up to 10 s.

**Fix.** `.NAME.sent` records the index before each update of the map, and bounds the scan too.

**Cost.** One unsynced write of 256 bytes for each update.

**Tests.** `TestCrashedRenderDoesNotTakeTheMapBackToAStaleEndpoint`.
