# A rendered file mixed two clusters

**Found by** an independent tester (a model).

**How it showed.** A cluster was rebuilt at the same addresses under a running `render`. Once its index passed the old one, the watch resumed, and the file held
keys of both. `--wait` passed.

**Cause.** Nothing tied an index to its cluster.

**Fix.** Every read response has the header `Epilog-Cluster`. The Go client remembers it, and a call or a watch that meets another gets `HistoryMismatch`, after
which `render` scans again. A watch keeps its own copy, because another call may have seen the change first.

**Regression.** A second tester (a model) showed that a running `render` then emptied its file if it reached the rebuilt cluster before the routes did, because it still knew that the prefix had had keys.
The state file now names the cluster, and that knowledge ends with another cluster or a lower index, in a running process as after a restart.

**Cost.** One more header in each HTTP read. A node of the previous release sends none, so it is not checked.

**Tests.** `TestWatchDoesNotResumeInAnotherCluster` and `TestEmptyPrefixOfAnotherClusterKeepsTheFile`.
