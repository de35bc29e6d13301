# After a vouch or a restore, a lock that had survived got a second holder

**Found by** an independent tester (a model).

**How it showed.** The renewals of `etcdctl lock` failed, its lock ended after one TTL, and a second command started beside the first.

**Cause.** The fix for lost locks refused every lease from before the new history, and `etcdctl lock` does not stop its command when the session ends.

**Fix.** Such a lease is refused only while it has no key. It then takes no new one either, which would make it renewable.

**Cost.** A renewal of an earlier lease looks up one of its keys. A session that keeps one key and loses another does not notice, as in 40c47cac. An earlier session that releases its last lock ends.

**Test.** `TestLeaseOfAnEarlierHistoryIsUsableOnlyWhileItHasAKey`. `TestLeaseOfAScopedFollowerOutlastsARestore` requires the renewal again, and its failure for a lease without a key.

**Wrong guesses and rejected options.** Renewing only if the history has lost nothing cannot work: neither a backup nor a surviving voter proves that no later write existed.
