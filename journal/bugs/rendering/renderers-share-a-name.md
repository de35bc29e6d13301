# A live `render` hid a dead one with the same host name and path

**Found by** an independent tester (a model).

**How it showed.** Two containers with one host name each rendered their own copy of a path. After one `render` was killed, `status --stale` and `apply --wait` exited with 0.

**Cause.** A registration was keyed by `host:path` alone, and each report replaced the last.

**Fix.** A report carries a file ID: a hash of the boot ID and of the directory's device and inode. The ID changes at a reboot or in a new container, so a new ID succeeds one
registration of the same name and token, if that has been silent for 3 s and since before the new one began. Two that ever ran together keep two registrations.

The ID is a header, because a node of the third release refuses unknown JSON members, and `render` may be upgraded first.

**Regression.** A second tester (a model) restarted the node within those 3 s, and the old registration stayed `silent` for good, because the order of the two was only in memory.
The file now marks both sides of a pending succession, and loses the marks if the old one reports again.

**A second case.** That tester also restarted the live twin with SIGINT. It unregistered, came back as new, and succeeded the dead one. A registration now remembers the last eight file IDs
that were unregistered beside it, and none of them succeeds it.

**Rejected.** An ID for each process: two processes on one file would leave a dead entry. An ID in the state file: an image that was built with `render --once` would give it to every container.

**Cost.** After a reboot, `--wait` can take up to 3 s longer. If one container dies before its twin first starts, the node cannot tell that from a replacement.
A `render` of the third release sends no file ID, so if it changes to a token of another name, the node cannot tell it from a stranger, and the old registration stays `silent`.

**Tests.** `TestRenderersThatShareANameAreTrackedApart`, `TestSuccessionOfARendererSurvivesARestart` and `TestRestartedRendererDoesNotSucceedItsTwin`.
