# A restore, a vouch or a downgrade revived revoked credentials

**Found by** reading [the design of restores](../../restore-revocations.md), which recorded these limits (a model).

**How it showed.** A replica had applied a token's revocation, and was down during a vouch. It returned and followed the new history, and the token wrote again.

**Causes.** Three were separate bugs: a vouch [did not wait](vouch-forks-history.md) for the writes that reachable sites held,
[dropped voters](restore-keeps-dropped-voters-trusted.md) stayed trusted, and [keeping a rotated token](restore-revokes-rotated-token.md) was possible
only with its previous secret. The last was that a returning site could not prove a revocation. On its word alone, one compromised site could revoke everybody.

**Fix.** The leader logs a signed receipt in the block of each revocation, so every state and backup holds the proof. Before a node replaces its state, it saves the receipts that
the next state lacks, and sends them to the leader until it has applied them again. A receipt only restricts, so a replay changes nothing. A restore records `--trust-backup` and
`--keep-token`, and the leader honours them.

Sending the signed block of the revocation was rejected: a site keeps its log for minutes, and lacks the blocks that a snapshot has skipped.

A saved state can also serve as `--later-state`. A tester (a model) found that the plan then dropped it for any state of the new history, whose index is higher. The plan merges
the revocations of the newest state of each history; see the case "lost state" of `TestPlanChoosesTokens`.

**What cannot be fixed.**

| Case | Why |
|---|---|
| No node that holds the revocation has returned yet, or none survives | Every reachable disk equals that of a run in which nothing was revoked. A plan without a later state revokes everything for that reason. |
| The key that signed the receipt is revoked, or its authority replaced | A thief of that key can sign the same receipt. The node raises an alarm. |
| A leader of an earlier release committed it, or the cluster goes back to the first release | Those programs write no receipt, and the first one's `restore` cannot read a later state. |

By choice, the leader also refuses to revoke the last permanent administrator's token, or the certificate of a voter that has connected to it: either could end the cluster that
the operator has just recovered. The node raises an alarm then too. A removed voter whose removal was lost gets its certificates revoked, and stays listed until it is removed again.

The first version asked whether that voter answered a call. An independent tester (a model) restarted it for 0.3 s, the next resent receipt revoked it, and the majority was gone.
`TestRestartOfAVoterDoesNotRepeatItsLostRemoval` shows that. The tester also found that a site with a full disk never followed a restore, because it could not save the receipts
before it made room. They first waited in memory, where a crash lost them. The file now has a preallocated reserve; see `TestReceiptsAreSavedOnAFullDisk`.

**Cost.** A signature and about 300 bytes for each revocation, for the last 1,024. A receipt names at most 2,000 credentials. If a rotation was lost, the old secret gets its grace period
back, and the new one stays lost.

**Tests.** `TestVouchKeepsARevocationThatOnlyAStoppedReplicaHolds`, which was an expected failure, and `TestReturningReplicaRepeatsTheRevocationsThatARestoreLost` run real processes.
`TestEachRevocationHasAReceiptThatRepeatsIt` and `TestOnlyAValidVotersReceiptIsAccepted` cover the kinds and the forgeries.
