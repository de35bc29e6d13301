# A vouch loses the writes of a site without a log (open)

**Found by** an independent tester (a model).

**How it shows.** The only newer site has removed its log to make room for a snapshot, and has restarted. The new history starts 2 s after the election, without its 700 writes. The site saves them.

**Cause.** The leader searches only once gossip has shown it a later signed block, and that site has none to show.

**Why it is open.** There was no time for an attempt. The leader could [poll every peer](bug-vouch-misses-only-newer-site.md) before each branch, and wait for one that reports a later index.

**Test,** expected to fail: `TestVouchWaitsForANewerSiteWithoutALog`.
