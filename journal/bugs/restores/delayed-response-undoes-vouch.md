# A delayed Raft response undid a vouch

**Found by** the simulator, in a run of 10,000 seeds.

**How it showed.** In seed 5051 of the simulator, three voters lost their disks and one was vouched for a second later. No leader was elected in the following
minute. No answer was wrong. Seed 9755 of the same run had this cause too: with only this fix added to that commit, it passes.

**Cause.** The old leader still led. It admits a voter under a new ID only if the others prove a majority after the request, but it dated their responses by
arrival. One from a voter that had crashed arrived almost a second late. The leader appended the admission, which committed after the vouch and retired the ID
that the operator had vouched for.

**Fix.** Each of those voters must also have answered a probe that was sent after the request. A probe's answer repeats its time of sending, so no delay can
fake that.

**A wrong guess.** I first suspected that the vouched leader itself had admitted the voter. A log line at the proposal showed the old one.

**Test.** `TestDelayedResponsesDoNotUndoAVouch`.
