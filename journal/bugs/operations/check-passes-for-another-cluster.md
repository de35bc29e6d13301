# `--check` passed for the bundle of another cluster

**Found by** a model that read the code.

**How it showed.** By reading: the check passed, and the start that followed refused the data directory.

**Cause.** The comparison also recorded the cluster's ID, so the check, which changes nothing, left it out.

**Fix.** The comparison is separate. A follower's check compares its authority file.

**Cost.** None.

**Test.** `TestCheckRefusesTheDataDirectoryOfAnotherCluster`.
