# A running node accepted the certificates of another cluster

**Found by** an independent tester (a model).

**How it showed.** A replica was given the files of a node with the same name in another deployment. It served that cluster's data under its old cluster ID, and could not start again.

**Cause.** `Credentials.Reload` compared the name and the role, but only a start compared the cluster ID.

**Fix.** A reload refuses such files, logs the cause, and keeps the previous credentials.

**Cost.** None. The next start still refuses the files. `--check` does not compare them with the data directory.

**Test.** `TestReloadRefusesFilesOfAnotherCluster`. `TestReloadRotatesAuthority` had rotated to the authority of another cluster, and now uses a successor, as `cert rotate-ca` does.
