# A `render` in its own PID namespace confirmed a block that a reload lifted

**Found by** an independent tester (a model).

**How it showed.** HAProxy admitted an address for 0.3 s after `--wait` had passed.

**Cause.** Only the processes show a reload in progress. Without them, `render` confirmed anyway, and the wait printed a notice.

**Fix.** That is now the failure `probe`, unless `--trust-reload` is set. The map and the file still follow. Asking the master socket was not built: it needs another address, and does not exist with `-sf`.

**Cost.** Such a sidecar fails waits until it shares the namespace or gets the flag.

**Tests.** `TestInvisibleHAProxyFailsTheWaitUnlessItIsTrusted`.
