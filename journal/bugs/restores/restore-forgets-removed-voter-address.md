# After a restore, an old image of a removed voter became a second leader

**Found by** an independent tester (a model).

**How it showed.** A voter was imaged while it was the only one, and later removed. After a restore it started from that image, and acknowledged 245 writes that the cluster lacked.

**Cause.** The plan wrote each revocation again without its `FormerAddress`, so the leader no longer [sent it the member list](../consensus/old-image-becomes-second-leader.md).

**Fix.** The plan carries those addresses over from the backup and the later states.

**Cost.** A plan has one more field, which only an `epilog restore` with this fix accepts.

**Test.** `TestPlanKeepsTheAddressOfARemovedVoter` failed without the fix.
