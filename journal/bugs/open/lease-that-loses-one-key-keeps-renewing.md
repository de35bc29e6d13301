# A session that keeps one key does not notice a lost lock

**Found by** an independent tester (a model). A restore whose plan reads a later state [is fixed](../restores/lease-that-loses-one-key-keeps-renewing.md), and so is a renewal at [a node that held the key](../restores/node-renews-lease-whose-key-it-has-lost.md).

**Cause.** After a vouch, or a restore without a later state, the leader has no record of the lost key, and etcd's renewal carries only the lease's ID.

**What no design avoids.** If every copy of the lost put is gone, and the node that took it has restarted, no node can tell this run from one without that put. Success hides the lost lock in one. Failure ends a surviving lock in the other. The reproducer has that form. The argument covers nothing else: while any copy of the put exists, a fix is possible.

**To try.** A node that returns with lost writes could save the leases of their keys and report them, as it does for revocations. That covers a client of another node, and a restart of that node. The leader needs proof, so either each put with a lease gets a signed receipt, or the node sends the signed block.

**Test.** The reproducer `lease-that-loses-one-key-keeps-renewing`, which is expected to fail.
