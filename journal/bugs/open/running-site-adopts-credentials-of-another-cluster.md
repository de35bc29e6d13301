# A running node accepts the certificates of another cluster

**Found by** an independent tester (a model). **Not fixed yet.**

- Effect: wrong answer, then an outage at the next restart. It takes an operator's mistake that a start refuses. Promise: `Epilog-Cluster`, security.md ("two clusters never mix").
- Steps: a second deployment has the same node names (staging, a drill, or a new `init` after the `deployment` directory was lost). Copy its `nodes/site-1/*.pem` to the running site-1.
- Expected: the node keeps its credentials and logs the cause, as for files with another name or role. Got: it drops its valid credentials and joins the other cluster.
  - If that one has a higher history (any restored one), the site's data is replaced. It serves the new data with the *first* cluster's `Epilog-Cluster`, so clients cannot notice the change, and `status --stale` passes. Its next start exits: "data directory ... belongs to cluster A, but the bundle to cluster B". By reading, so does a SIGHUP (see reload-kills-voter-after-bundle-sync).
  - If that one is newly founded, the site calls itself diverged and refuses every read (seen once).
- Repeated: 2 of 2; the control passes.
- Cause: transport/auth/credentials.go `Credentials.Reload` compares the name and the role with the previous files, but not `ClusterID()`. Only the start has that check (node/datadirectory.go `checkCluster`).
- Same mistake: `--check` (`node.CheckIdentity`) does not compare with the data directory's `cluster-id`. A voter would sign blocks with the foreign key (by reading).
- Untried fix: refuse a reload whose authorities have another cluster ID, and raise an alarm.

**Test.** The reproducer `running-site-adopts-credentials-of-another-cluster`, which is expected to fail.
