# A log that returned during a vouch blocked every election

**Found by** an independent tester (a model), in a run of random faults.

**How it showed.** Three of five voters had recreated a Raft log and elected a leader. Two of them had once rejoined. A fourth voter returned with its log, and no write committed until the fifth started.
The test for the fix showed the same with three old machine images.

**Cause.** The returning voter's member list gave two of the three other IDs, so they dropped their logs. The third kept its log, with which it could not win. That log had the later term,
so the others withheld their votes from the returning voter.

**Fix.** A vouched voter discards a log that lacks a committed member list in two more cases. A recreated log holds no write, so it always goes. Any other goes if it ends later than that of a voter
that holds the list, and less than a majority of its own list is reachable under the same IDs.

**Cost.** If the returning voter stops again at once, the others wait `logRecreationDelay` a second time.

**Tests.** `TestReturningLogReplacesAnOutdatedOneWithALaterTerm` failed without the fix. `TestLogIsRecreatedAgainAfterOnlyAMemberListHasReturned` covers a voter that stops again.
