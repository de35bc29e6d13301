# A voter stays trusted after its addition is lost

**Found by** an independent tester (a model).

**How it shows.** A voter with a new name is added, and a vouch, or a restore without a later state that lists it, loses that change. The voter is no member, but its certificate is accepted, and its key can sign blocks.
`member remove` does not know its name. No write is lost, and no read is wrong.

**Cause.** Nodes accept every certificate of the authority that no record revokes, and the new history has no record of that name.

**First fix.** The voter revoked its own certificate when it replaced its state. That did nothing if it never returned with its data, or if a thief held its key.
It remains for a certificate that a wrong clock has dated after the cutoff.

**Fix.** The first leader of each history logs a cutoff time. A voter that the state does not list is refused if its certificate is older. The first leader of format 3 logs one too,
which covers removals that older logs never recorded.

| Option | Why not |
|---|---|
| Refuse every voter that the state does not list | A node that was down while the voters were replaced would refuse its only sources. |
| Use the time of the node's own state as the cutoff | It would refuse a voter whose certificate was issued just before the node stopped, and added just after. |
| Accept only the keys that the log has recorded | The leader signs with a renewed key before any record names it. A node behind a gap lacks the record too. |
| Ask the voters about each unknown key | A site that reaches only replicas would stop, and a vouch would refuse the surviving blocks of a lost leader. |
| Treat the lost voter as a replica | Its key could still read every write. |

A signature names only a key. So a node fetches the certificate of an unknown key from any peer, which needs no trust, and applies the rule for sessions to it.

The refusal alone would have been worse than the bug. Such voters can be a majority of the lost history, which [would acknowledge writes for good](../restores/restore-keeps-dropped-voters-trusted.md),
and they could neither save their lost writes nor return their lost revocations. So a voter that refuses one learns its address from the handshake, notifies it, collects its receipts, and then revokes its name.

**Cost.** Each key record has a certificate. When the leader's certificate is renewed, each site makes one call before it accepts the next block. Adding the lost voter again needs its new bundle.

**Renewals.** A certificate that `cert renew` issued to a lost voter after the cutoff was still accepted, and so was one from a refused `member add`. The time of issue stood for the time of admission.
The certificate now states the second, and a renewal keeps it (`TestRenewedCertificateOfALostVoterIsRefused`). `member add` issues a certificate without an admission, and certifies the same key
again after the commit (`TestRefusedAdditionLeavesACertificateThatNodesRefuse`). A restore onto a lost voter is the one case that needs a new admission without a cluster, hence `cert renew --admit`.

**Faults of the fix,** found by an independent tester (a model). The leader also refused the receipts that the lost voter had signed, so a token that was revoked while it led stayed valid.
They now count for lost indexes, until a revocation names that voter. A thief of its key can thereby revoke credentials, but gains none.
And `epilog restore` accepted a spare bundle from before the cutoff, which the sites refuse. It now asks for a renewal.

**Tests.** `TestVouchThatLosesAnAdditionRevokesTheVoter`, which was an expected failure, `TestVoterWhoseAdditionIsLostRevokesItself` and `TestKeyWithoutARecordNeedsAnAcceptedCertificate`.
