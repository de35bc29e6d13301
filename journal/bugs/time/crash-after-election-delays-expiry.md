# A crash just after an election added the outage to every `ttl`

**Found by** an independent tester (a model), in the fix of [early expiry](wall-clocks-expire-keys-early.md).

**How it showed.** The voters crashed just after a new leader's first commit, for 15 s. A key with a `ttl` of 25 s lived for 41 s.

**Cause.** A voter's proof of the log's age holds for one term, and was saved every 250 ms.

**Fix.** The first applied block of a term has it saved at once.

**What remains.** A crash of all voters between that block's commit and the first such save still makes keys late. They are never early.

**Test.** `TestOnlyTheFirstBlockOfATermSignalsARecordOfTheLogAge` covers the signal. Only the tester's script has covered the crash, since that is a race.

**Cost.** One atomic swap for each block at a voter.
