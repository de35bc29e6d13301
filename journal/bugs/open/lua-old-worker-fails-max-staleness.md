# An old Lua worker exceeds `max_staleness` in an idle cluster

**Found by** an independent tester (a model). It predates the catch-up of old workers.

**How it shows.** An old worker answers 500 just after a successful catch-up, if the cluster's index has not advanced for `max_staleness`.

**Cause.** Only the loop in `follow_watch` advances `fresh_at`, and it does not run if the worker already has the node's index.

**Untried.** Use the watch's `Epilog-Index` and `Epilog-Staleness-Ms` as a barrier, dated when the request was sent.
