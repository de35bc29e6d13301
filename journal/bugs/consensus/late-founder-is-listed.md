# A founder that started late was listed before it could vote

**Found by** an independent tester (a model).

**How it showed.** Three of five restored or founded voters started, and `member list` showed five voters. One of the three crashed, and the other two started. No write committed. No data was lost.

**Cause.** `bootstrapCluster` revokes a founder's ID once a peer has seen an election, but the founding list kept it as a voter. `retireAbsentVoters` ran only
[after a vouch](../restores/voter-that-missed-vouch-is-listed.md).

**Fix.** It runs at the start of every history, so the absent founders are listed as learners.

**Cost.** A founder that has a log, but is unreachable when the first leader starts, has to rejoin too. The sequence above still stops writes, as the list now shows.

**Rejected.** The late founder could vote with an empty log. But it cannot tell its first start from a return to a machine image from before it.

**Test.** `TestLateFounderIsListedAsALearner` replaces an expected failure.
