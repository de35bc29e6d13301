# A cluster that was founded again was mistaken for the old one

Found by an independent tester (a model). For etcd clients it had been [listed as a limit](../etcd/etcd-watch-resumes-in-rebuilt-cluster.md), with a test that required the wrong result.

**How it showed.** All data was lost, and `member found` ran with the same bundles. Once the new cluster had passed the old index, `render`, the Lua module and Traefik resumed there.
They kept the old routes and missed the new ones, and `wait` passed.

**Cause.** The cluster's ID comes from its authority, and every cluster started at index 1.

**Fix.** The clock chooses [the first index](../../founding-index.md), and each earlier one is refused as lost.

**Tests.** `TestClusterThatIsFoundedAgainRefusesTheOldIndexes` fails on the previous release. `TestWatchResumedInAnotherClusterIsCanceled` replaces the test that required missed keys.

**Two of the testers' scripts were ported.** One wrote as many keys as the old cluster's last index, and now writes as many as that cluster had taken; it still fails on the previous release. The other named index 2 in a condition, and now names a real one.
