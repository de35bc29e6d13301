# A restore that revoked every certificate raised a false alarm

**Found by** an independent tester (a model).

**How it showed.** Each site reported that the cluster had lost a `cert revoke` from after the backup, and `status --stale` failed.

**Cause.** A node compared its receipt only with the revocations of that name, and not with the one for all nodes.

**Fix.** It compares both.

**Test.** `TestRevocationOfAllNodesCoversAnEarlierReceipt`.
