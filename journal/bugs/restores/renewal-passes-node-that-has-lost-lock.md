# A renewal passed a node that had a lost lock

**Found by** an independent tester (a model), in [an earlier fix](node-renews-lease-whose-key-it-has-lost.md).

**How it showed.** A vouch lost a lock that a replica had. Renewals there succeeded until it had downloaded the new state, and again after a reload.

**Cause.** The node listed such leases only when it replaced its state, and a handover dropped the list.

**Fix.** While its log is known to have ended, a node passes renewals on, but answers as unavailable for each lease of which it has a key. A handover carries the list.

**Wrong guess.** That the node learns of the new history before it reaches the new leader. The first renewal after the partition still succeeded. A stale node now asks for the leader's position too.

**Cost.** Holders of intact leases get no confirmation at that node during its download, and a client whose TTL passes meanwhile gives its lease up. At a node that is over 3 s stale, each batch of renewals takes a second round trip.

**Tests.** `TestRenewalIsUnconfirmedUntilTheStateOfAnEndedLogIsReplaced` and `TestLeaseThatLosesAKeyInAForkEndsAlsoAfterAHandover`.
