# An etcd watch that required a leader stayed silent

**Found by** an independent tester (a model).

**How it showed.** `etcdctl watch` at a voter that was cut off neither delivered a commit nor ended within 20 s. etcd ends it with "no leader", so that the client can move.

**Cause.** The require-leader metadata was ignored.

**Fix.** In `linearizable` mode, a call with it fails while the node is over 3 s stale, and a watch stream checks that each second. Staleness grows both without a leader and
without a path to it, so no further signal is needed. Cache mode still ignores the metadata, because it must keep serving.

**Test.** `TestRequireLeaderEndsAWatchThatIsCutOff`.
