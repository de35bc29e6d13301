# A node that missed the return of a removed voter refused it for good

**Found by** an independent tester (a model), in a run of random member changes.

**How it showed.** Two of five voters were removed, and added again under their names while a third was down. The other two then failed and the third returned.
Three intact voters ran, and no write committed. The test for the fix showed the same at a site that reached only such a voter.

**Cause.** A node refuses a name that its store has as removed, whenever the certificate was issued, because `cert renew --all` must not readmit it.
It could not tell a certificate of `member add` from a renewed one, and only the refused peers held the log that would have corrected it.

**Fix.** Once the change has committed, `member add` and `member replace` sign the certificate again, with the same key and issue time, and with the time in the name's revocation as
`ReadmittedAfter`. That overrides a removal up to that revocation. A renewal keeps it. Every removal, also by a restore, now advances the revocation by at least a nanosecond, so a slow clock cannot
leave the statement valid.

**Rejected.**

| Option | Why |
|---|---|
| Let Raft's member list override the store | That list can also be the older one, as gossip runs ahead of Raft. A site has none, and a voter that was only cut off never hears the new one. |
| Hear removed voters while there is no leader | The holder of a renewed key could then forge a member list, or take part in the election after a vouch. |
| Record the return when the key is issued | A refused `member add` would leave a certificate that peers accept. |

**Tests.** `TestOutdatedNodesAcceptAReaddedVoter` failed without the fix. `TestReadmissionOverridesOnlyEarlierRemovals`, `TestRefusedAdditionLeavesAVoterRemoved` and
`TestRemovalAdvancesARevocationThatIsAheadOfTheClock` keep a removed voter out. The tester's script also passed with the third release on the other four voters.

**Cost.** Such a certificate is 12 bytes longer. The bundle is complete only when the command has succeeded.

**What remains.** A certificate lacks the statement if an earlier release added or renewed it, or if the command was interrupted and not repeated. Repeating `member add` supplies it.
This fix caused [another bug](readmission-outlives-membership.md).
