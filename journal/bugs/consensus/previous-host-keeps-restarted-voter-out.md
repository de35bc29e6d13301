# A moved voter's previous host kept it out after a restart

**Found by** an independent tester (a model).

**How it showed.** The previous host ran without its volume, a third voter was down, and the moved voter restarted. Writes stopped for good. 40c47cac resumed at once.

**Cause.** The remaining voter recorded a move to the previous host. That excludes the logged address until every voter agrees, and one was down. An empty previous host also skipped the delay of 30 s.

**Fix.** A voter records a move only in a round in which every other voter answers, or one has recorded it already. That also covers a clone at a new address. The delay applies to every process whose own list of voters has its address, with or without data.

**Rejected.** Withdrawing an exclusion alone: another voter may have seen it, and be using the new address. Requiring `member confirm-move` for a return: a voter that is rebuilt at its first address must rejoin by itself.

**Cost.** Such a rebuilt voter joins 30 s later. If a voter fails in the one or two seconds between the record and the agreement, the exclusion still lasts until it returns.

**Test.** `TestRestartBesideACloneExcludesNoVoterWhileAnotherIsDown`.

**A script that changed.** The one for a truncated `voter-moves.json` stopped a voter to keep a move open. No move is recorded then any more, so its copy cuts that voter off from the new address instead. It still fails with 40c47cac.
