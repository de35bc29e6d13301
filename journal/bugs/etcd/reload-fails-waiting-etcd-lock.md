# A reload ended the waiters of etcd locks

**Found by** an independent tester (a model).

**How it showed.** A standby in `etcdctl lock` had waited for longer than the log is kept. At a reload it exited with `required revision has been compacted`.

**Cause.** A client resumes a watch after the last revision that it has heard of, and a quiet watch without `progress_notify` hears of none.

**Fix.** Before a stop or a reload ends a stream, each watch that has passed further revisions gets a progress response.

**Cost.** `etcdctl watch` prints a line for it. For that reason none is sent while the node runs, so a crash still ends such a waiter.

**Test.** `TestQuietEtcdWatchLearnsItsRevisionBeforeAReload` failed without the fix. Its first version failed with the fix too: a quiet watch advances only about once a second, which is enough for the log.
