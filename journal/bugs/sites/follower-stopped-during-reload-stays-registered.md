# A follower that stopped during a reload stayed registered

**Found by** an independent tester (a model).

**How it showed.** SIGTERM arrived while the handover waited for a client. The follower exited with 0, and `--wait` failed for 5 minutes.

**Cause.** The handover had already suppressed the last report, and released the path of the Redis socket.

**Fix.** A handover that ends in a stop sends that report and removes the path.

**Cost.** None. A signal between the `exec` and the start of the next program still ends the process as a crash does.

**Test.** `TestFollowerThatStopsDuringAReloadLeavesItsSite`.
