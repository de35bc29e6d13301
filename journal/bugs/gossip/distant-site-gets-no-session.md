# From a round trip of 1.5 s, a starting site got no session

**Found by** an independent tester (a model).

**How it showed.** At a round trip of 1.6 s, a site had no data after 40 s, although one whose sessions already existed stayed current.

**Cause.** A handshake takes two round trips, and both shared one timeout of 3 s.

**Fix.** Each flight has that timeout. A site whose round trip exceeds it could not report a staleness under 3 s anyway.

**Sequel.** A second tester (a model) showed that at 2.6 s the site then stalled in its catch-up, whose polls timed out after 2.5 s. They now have 3 s too, so a dead source is noticed half a second later.

**Tests.** `TestEachFlightOfAHandshakeHasItsOwnTimeout` and `TestCatchUpWithTheLongestRoundTripOfAHandshake`.
