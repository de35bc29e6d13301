# One voter's boot clock ended every `ttl`

Found by an independent tester (a model).

**How it showed.** A voter restarted in a time namespace whose boot clock was two hours ahead, and then led. A key with a `ttl` of an hour was deleted after 2 s.

**Cause.** A new leader took the largest age of the last block that any voter claimed. A saved claim was trusted if the kernel's boot ID was unchanged, which a time namespace keeps.

**Fix.** A claim counts only as far as a second source confirms it: a majority's wall clocks, or the same claim from a majority. Requiring a majority of claims alone was rejected, since one voter that has
not rebooted must still prove an outage. The wall clocks alone were rejected too, since an outage must count although they were set back.
A namespace's offsets are also part of the saved boot ID, which protects a cluster of one voter.

**The same mistake elsewhere.** Within a term the leader's boot clock decided alone, and Linux measures a suspend with the hardware clock. A leader whose clock jumps by over a second against Go's monotonic clock,
or that pauses for over 10 s, now ends its term, so the same rule judges the gap.

**Cost.** Such a pause of all voters, or of the only one, causes an election. A `ttl` ends late if the wall clocks were set back during an outage and a majority of the hosts rebooted.

**Tests.** `TestNoSingleVoterDecidesTheAgeOfTheLog` and `TestJumpOfTheLeadersClockEndsItsTermAndNoKey` fail on the previous release. `TestBootIDDiffersForEachTimeOffset`.
`TestAgeOfTheLogIsProvedAcrossAnOutage` passed zero bounds, meaning none; it now passes those of correct wall clocks, and expects the same ages.
