# Member changes and status counted voters that could not acknowledge

Independent testers (models) found it in three places. With three voters and one failed disk, removing another voter stopped writes. `status --stale` passed while two of five voters had a failed disk or a blocked consensus port. A hung disk raised no alert.

**Cause.** Such a voter answers heartbeats and follows the log by gossip, and the checks asked for no more. A voter that had just crashed also counted for 600 ms.

**Fix.** A member change needs a majority that has responded after the request, and has synced the entries before it. A voter reports that it does not vote, with an alarm, if a Raft write has been pending for 3 s, or if it has heard no leader for 3 s longer than its staleness. `status --stale` also fails for any node's disk error.

That missed a voter with a full disk, which acknowledges until its preallocated segment ends. A tester stopped writes that way. A change that takes away a voter that could lead now counts only such voters. Removing a failed voter stays possible beside an impaired one.

**Tests.** `TestRemovalDoesNotCountVoterWithFailingStore`, `TestRemovalDoesNotCountVoterWithFailedDisk`, `TestRunnerRefusesRemovalRightAfterACrash`, `TestStatusShowsWhyAVoterAcknowledgesNothing`.

**Cost.** A member change waits for one more heartbeat.

**Delayed responses.** `TestRunnerRefusesRemovalRightAfterACrash` failed once on a starved host: a response that the crashed voter had sent earlier arrived after the request, and the removal left no majority.
A voter now also must have answered a probe that was sent after the request (`TestDelayedResponsesDoNotJustifyARemoval`). A member change takes up to 250 ms longer.
