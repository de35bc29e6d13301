# An empty site stalled in the last stage of a rotation

**Found by** an independent tester (a model). With its final files before the leader, it refused the old log and stayed `searching`.

**Cause.** Only the leader's own distrust of the log caused a checkpoint, and the receiver preferred a short log to a snapshot anyway.

**Fix.** A receiver whose head stays behind untrusted data takes any newer checkpoint, and asks for a new one. It keeps trying the log, because it may be the one that is behind in the rotation.
The first attempt still stalled: the request went to the leader that the store names, and an empty store names none. Every such request now goes to all voters.

**Test.** `TestLogOfARetiredAuthorityIsPassedByANewCheckpoint`. Only the tester's script checked the request on real processes.
