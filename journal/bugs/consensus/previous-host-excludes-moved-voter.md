# The previous host of a moved voter excluded it

**Found by** an independent tester (a model), in the review of [the previous fix](moved-voter-never-votes.md).

**How it showed.** The previous host booted again. After 10 s without a link to the moved voter, the leader ignored that voter for good, and the next failure stopped writes.
If the moved voter restarted for 10 s instead, the previous host became the member.

**Cause.** A voter that hears no leader announces its address, so the previous host is a permanent hint. A recorded move was withdrawn only when its new address fell silent.

**Fix.** If another voter still reports the logged address, and that address answers, the voter records a move back, which needs an agreement like any other.
A process that has kept its address and its Raft log takes over only after 30 s. It cannot be refused for good: an original whose clone was deleted looks the same, and must vote again.

**Cost.** Such an original returns 30 s later. The location report has a new field, `HasKeptAddress`, which 40c47cac ignores and never needs to send.

**Tests.** `TestMoveThatOneLinkCausedIsWithdrawnWhileTheCloneRuns`. `TestVoterWithAnOutdatedLogAnnouncesItsAddress` now also requires that nothing changes in the first 15 s.
