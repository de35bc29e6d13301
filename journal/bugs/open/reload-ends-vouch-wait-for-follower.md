# A reload of a site can end a vouch's wait for a follower's blocks

**Found by** an independent tester (a model).

**How it shows.** A site is reloaded while a follower sends it writes that no other node holds. In 4 of 15 runs, the vouch finished without the rest, and the follower saved them as lost writes.

**Likely cause,** from the code. `OfferReceiver` is only in memory. If the next poll precedes the follower's next announcement, or fails, one answer without `AwaitsFollower` marks the site as polled.

**To try.** After a peer has answered `AwaitsFollower`, require some seconds of negative answers before it counts as polled.

**Test.** The reproducer `reload-ends-vouch-wait-for-follower`. It is a race: `--delay=` failed with 12.11, 12.85 and 13.22.
