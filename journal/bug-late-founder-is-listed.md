# A founder that starts late is listed before it can vote (open)

**Found by** an independent tester (a model).

**How it shows.** Three of five restored or founded voters start, and `member list` shows five voters. One of the three crashes, and the other two start. No write commits. No data is lost.

**Cause.** `bootstrapCluster` revokes a founder's ID once a peer has seen an election, but the founding list keeps it as a voter. `retireAbsentVoters` runs only
[after a vouch](bug-voter-that-missed-vouch-is-listed.md).

**Why it is open.** No fix was built. The first leader could retire the absent founders too, but that changes every first start, and there was no time to test it.

**Test,** expected to fail: `TestLateFounderCanVoteIfListed`.
