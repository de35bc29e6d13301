# After 32 voter starts, a current site reported up to a minute of staleness

**Found by** two independent testers (models), on real processes. The [proofs of staleness](../consensus/unsigned-confirmations.md) caused it.

**How it showed.** A site that had run through 32 starts of voters reached only other sites, over a long round trip. When several voters restarted, it reported over 3 s for up to 50 s, with a true lag of 0.3 s.

**Cause.** The table of voters' clocks evicted a clock without an offset first. Once stopped voters had filled it, each new clock evicted the other new one, with its pending challenge.
A running voter's clock also counted as the oldest while its reading was later than its cached proof.

**Fix.** Half of the table is reserved for clocks with an offset, and half for those without. Each half evicts its least recently active clock.

A review of the other limits found two more faults, which only Go tests have shown. A clock is now challenged for as long as new proofs of it arrive, which fixes both.

- After a relay restarted, it and its peer could be each other's route to a stopped voter, and forwarded one challenge back and forth without end.
- A site whose peers lagged by over 10 s never challenged a restarted voter, so its bound rose without end.

**Cost.** A site that starts beside cut-off sites sends challenges for 10 s, which they drop.

**Tests.** `TestFullClockTableKeepsClocksThatAwaitAResponse`, `TestFullClockTableKeepsTheClockOfAVoterThatReplies`, `TestChallengeForAStoppedVoterDoesNotCirculate` and `TestSiteBehindALaggingPeerGetsABound`.
