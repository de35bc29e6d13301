# A removed voter was accepted after a restore or a vouch had lost its return

**Found by** an independent tester (a model), who checked [an earlier fix](readded-voter-refused-by-outdated-node.md). No release had the bug.

**How it showed.** A voter was removed, a backup was taken, and the voter was added again. After a restore of that backup it was no member, but it read later writes and forwarded its own.
`member remove` succeeded and changed nothing. The same followed a second removal by a leader of the third release whose clock was 60 s behind. The test for the fix showed it after a vouch too.

**Cause.** The certificate's `ReadmittedAfter` is meant for a node that has yet to apply the return. A node took itself for one whenever its revocation was older, and that also holds for a current
node whose history has lost the return, or whose leader has dated a later removal too early.

**Fix.** The certificate also holds `ReadmissionIndex`, the cluster's index once the change has committed. A node beyond it follows its own member list. A removal takes a later index, and a new
history starts beyond every lost one. If `member add` cannot read that index within 3 s, it uses the highest that it has seen, which only makes fewer states accept the voter.

**Rejected.** A restore, a vouch and a repeated `member remove` could each advance the revocation. That is three mechanisms, and each fails if its clock is behind the one that issued the certificate.

**Tests.** `TestLostAdditionLeavesAVoterRemoved` failed without the fix, for a restore and for a vouch. `TestReadmissionDoesNotApplyBeyondItsIndex` covers a removal that does not advance the revocation.

**Cost.** Such a certificate is up to 10 bytes longer, and adding a name that was used before takes one more read.
