# A vouched leader gave up on a snapshot that did not fit on its disk

**Found by** an independent tester (a model).

**How it showed.** The leader had 40 MB free, and a healthy site offered 60 MB. After 30 s the new history started from the leader's old state, and lost about 1,050 writes.

**Cause.** The leader recognized a full disk only by the failure to apply a live block, and none is live during a vouch.

**Fix.** It [waits while a newer node answers](bug-vouch-loses-writes-of-damaged-site.md), whatever keeps that state from arriving. Its alarm also mentions its own disk.

**Test.** `TestVouchWaitsWhileANewerPeerAnswers`.
