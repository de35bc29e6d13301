# After a restore, the former holder of a lock kept renewing its lease

**Found by** an independent tester (a model).

**How it showed.** The session was older than the backup, and the lock newer. A second program took the lock, and the first never noticed.

**Cause.** A restore kept the lease, and nothing told its holder that it had lost keys.

**Fix.** A lease that was granted before the first index of the history gets a TTL of 0 at each renewal. It keeps its keys for one TTL, which its holder may count on.

**Cost.** Every holder must register again after a restore or a vouch. Two programs can still hold a lost lock until the next renewal of the first.

**Test.** `TestLeaseOfAnEarlierHistoryIsNotRenewed`. The test of a restore with etcd's client expected the renewal to succeed, and I noticed it only after the fix had landed. As `TestLeaseOfAScopedFollowerOutlastsARestoreButIsNotRenewed` it requires success before the restore, and failure after it.

**Later.** That ended surviving locks too, so it [now holds only for a lease without a key](surviving-lock-gets-second-holder.md), and both tests have other names.
