# `site add` and `member replace` refused the deployment after the voters had moved

**Found by** an independent tester (a model).

**How it showed.** After every voter had a new address, the commands failed with "has no bundle for any voter of the cluster".

**Cause.** They recognized the cluster by the addresses in the operator's copies of the bundles. That also accepted the directory of another cluster with the same addresses.

**Fix.** They compare the cluster ID of the directory's authority with that of the responses.

**Cost.** None.

**Test.** `TestWritesResumeAfterEveryVoterChangesItsAddress` adds a site after the move, and requires that a foreign directory with a matching address is refused.
