# A `render` in its own PID namespace reloaded nginx until it stopped answering

**Found by** an independent tester (a model).

**How it showed.** After about 35 changes beside open streams, nginx had 1,024 old workers.

**Cause.** `render` could not count the workers, and reloaded with a warning.

**Fix.** If nginx answers the probe and none of its processes is visible, the reload is held back unless `--trust-reload` is set. A budget of reloads was rejected: it would pass every test and then stop changes in production, and a restart would forget it. No response of nginx tells its old workers or its `worker_shutdown_timeout`.

**Cost.** Such a sidecar delivers no change until it shares the namespace or gets the flag. An nginx behind another `Server` header is not recognized.

**Tests.** `TestReloadOfAnInvisibleNginxWaitsUnlessItIsTrusted`.
