# `status` said that writes work at a site where each one failed

**Found by** an independent tester (a model).

**How it showed.** A firewall let a site reach the voters' first UDP port, but not the second. `put` exited with 7, and `status` printed "Writes are available".

**Cause.** Availability was inferred from polls and confirmations, which all use the first port.

**Fix.** Beside its polls, a fleet status asks the leader for its position over the path of a write.

**Cost.** One call to the leader for each fleet status, which takes 2.5 s at such a site.

**Test.** `TestWritesAreAvailableOnlyIfTheLeaderAnswersTheNode`.
