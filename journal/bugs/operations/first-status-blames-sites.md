# A first `status` on a loaded node called healthy sites unreachable

[An earlier measurement](../../fleet-view.md) recorded it: 173 of 1,000 sites at a load average of 45.

**Cause.** The first poll of each site needs a handshake, and the asked node runs those on one goroutine. Below about 250 a second, a poll's timeout ends in that queue.

**Fix.** A poll that times out while the node completes 32 or more other handshakes is repeated, and is no failure. The repeats end with the backlog.

**Cost.** In a first `status` of a large fleet, a site that is down is reported up to 2 s later.

**Test.** `TestStatusDoesNotBlameSitesForItsOwnHandshakes` supplies the count of handshakes. The measurement with 1,000 sites was not repeated.
