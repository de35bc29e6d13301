# Voters that a restore left out stayed trusted

Found by an independent tester (a model).

`restore plan --voters` dropped voters without revoking them. Their keys could still sign blocks and open sessions, and `member remove` did not know their names.

**Fix.** The plan revokes each last known voter that it leaves out, in the first state of the new history.

That alone would have made a surviving majority worse. It learned of the new history from the answers to its probes, and nobody answers a revoked voter, so it would
have acknowledged writes for good. Each restored voter therefore sends the dropped ones its history number every second, from a socket that accepts any
certificate of the authority and has no handler. Voters of earlier releases understand that message.

The first version read only the newest restore's record, at the start. A tester (a model) then restored twice, and the voters that the first restore had dropped
acknowledged writes for good, which was worse than before. Every voter now reads all records each time, and a plan carries over those of its later state.

**Cost.** A dropped voter no longer follows the new history as if it were a replica; add it again with `member add`. The messages go on for good.

**Test.** `TestRestoreOnOtherVotersSupersedesARunningMajority`, which now restarts the dropped voters and requires them to stop voting, and `TestDroppedVotersStopAfterASecondRestore`.
