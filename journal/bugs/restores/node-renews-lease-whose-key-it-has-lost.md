# A node renewed a lease although it had held a lost key of it

**Found by** an independent tester (a model), as a part of [an open bug](../open/lease-that-loses-one-key-keeps-renewing.md).

**How it showed.** One lease held two locks, and a vouch or a restore with `--trust-backup` lost the second. Its renewals succeeded.

**Cause.** The leader has no trace of the lost put. The nodes that had applied it discarded theirs with their state.

**Fix.** When a later history replaces its state, a voter, a replica or a full follower notes each lease that loses a key. It answers the renewals of its clients and followers as if that lease had ended.

**Considered.** Reporting those leases to the leader, which would need a signed receipt for each put with a lease.

**Cost.** One scan of the leases' keys for each such replacement. The list is only in memory. It first missed [the time before the replacement, a reload](renewal-passes-node-that-has-lost-lock.md) and [a fork](forked-voter-renews-lease-with-lost-lock.md).

**Test.** `TestNodeThatHeldALostKeyEndsTheRenewalsOfItsLease`.
