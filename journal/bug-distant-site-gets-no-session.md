# From a round trip of 1.5 s, a starting site got no session

**Found by** an independent tester (a model).

**How it showed.** At a round trip of 1.6 s, a site had no data after 40 s, although one whose sessions already existed stayed current.

**Cause.** A handshake takes two round trips, and both shared one timeout of 3 s.

**Fix.** Each flight has that timeout. A site whose round trip exceeds it could not report a staleness under 3 s anyway.

**Test.** `TestEachFlightOfAHandshakeHasItsOwnTimeout`.
