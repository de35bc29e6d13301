# Other busy sites ended a vouched leader's wait for the one with newer writes

**Found by** an independent tester (a model).

**How it showed.** Ten sites had no spare CPU. One held a newer write, and nine were ahead only by heartbeats. The leader gave up after 33 to 97 s, and lost that write.

**Cause.** Catch-up kept only the last blocked source that had answered, and the leader ignored one without newer writes.

**Fix.** Catch-up [keeps the head of every peer that is ahead](vouch-loses-writes-of-damaged-site.md), and reports the newest that has a later index.

**Test.** `TestPeersThatAreAheadOnlyByHeartbeatsAreNotReported`.
