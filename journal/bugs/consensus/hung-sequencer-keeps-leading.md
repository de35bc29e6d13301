# A leader whose sequencer had hung kept leading, unreported

Found by an independent tester (a model), through a [schema check](../rule-sets/schema-check-stall.md).

Raft and its confirmations run on other goroutines, so no election followed and status said that writes worked.

**Fix.** The loop records each turn. After 4 s without one, the voter refuses writes with `no_quorum`, raises an alarm, and counts as impaired like one that cannot write checkpoints:
it votes, passes the leadership on and does not get it back. If it is the only voter, status says that writes are unavailable.
A plain transfer was the alternative, but the preferred region would have taken the leadership back every 5 s.

**Tests.** `TestLeaderWhoseSequencerHangsIsReplacedAndReported`, `TestWritesAreUnavailableUnderAStalledLeader`. The first version of the former set a hook that the node's start replaced, so nothing hung. It was committed failing, and mended a minute later.

**Cost.** A leader that is denied the CPU for 4 s also loses its leadership.
