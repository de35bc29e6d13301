# A rollback deleted the keys of backends whose lease still lived

**Found by** an independent tester (a model).

**How it showed.** An apply took two leased keys over, and its rollback deleted them. Their holder only renewed, so they never came back. During an upgrade, the old leader also deleted a key that was still leased.

**Cause.** The fix for dead backends restored no leased value, and left such values out of past states. It assumed that a holder puts its key again.

**Fix.** A leased value of the target counts as absent only if its lease has ended. Otherwise it returns without the lease, and a notice names it. A key that is leased now stays. Past states have leased values again, each followed by an annotation with its lease, which release 40c47cac drops as an expired value.

**Cost.** One lookup for each such value. A restored key outlasts its holder, as it did in 40c47cac. While the leader or the asked node runs that release, a rollback from the log behaves as it did there.

**Test.** `TestRollbackLeavesLeasedKeysToTheirHolders`, `TestRollbackFromKeptVersionsRestoresNoValueOfAnEndedLease`, and the case "rollback" of `TestAWriteWithoutALeaseDetachesItsKey`, which is back.

**Wrong guesses and rejected options.** An extension of the request would make an old leader refuse the rollback during an incident. Restoring the lease too would put a leased key into a rule set, and would make a large rollback conflict with every change of a lease.

**Later.** That brought released locks back, so [a key that a plain write has deleted stays deleted](rollback-makes-released-lock-permanent.md).
