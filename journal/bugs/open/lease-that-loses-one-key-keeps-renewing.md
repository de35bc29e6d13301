# A session that keeps one key does not notice a lost lock

**Found by** an independent tester (a model). A restore whose plan reads a later state [is fixed](../restores/lease-that-loses-one-key-keeps-renewing.md).

**Cause.** After a vouch, or a restore without a later state, the leader has no record of the lost key, and etcd's renewal carries only the lease's ID.

**What no design avoids.** If every copy of the lost put is gone, and the node that took it has restarted, no node can tell this run from one without that put. Success hides the lost lock in one. Failure ends a surviving lock in the other. The reproducer has that form.

**To try.** Both cover runs in which something survives.

- A node that returns with lost writes reports the leases of their keys, as it does for revocations. The leader needs proof, so either each put with a lease gets a signed receipt, or the node sends the signed block.
- The etcd listener remembers the index of each lease's last put, and refuses a renewal once that index is lost. It needs no new message. But a later put must not replace a lost index, an ID that is granted again must not inherit one, and the table needs a bound and a place in a reload's handover. It misses a client that changes nodes.

**Test.** The reproducer `lease-that-loses-one-key-keeps-renewing`, which is expected to fail.
