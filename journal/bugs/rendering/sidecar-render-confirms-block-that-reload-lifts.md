# A `render` in its own PID namespace confirmed a block that a reload lifted

**Found by** an independent tester (a model).

**How it showed.** HAProxy admitted an address for 0.3 s after `--wait` had passed.

**Cause.** Only the processes show a reload in progress. Without them, `render` confirmed anyway, and the wait printed a notice.

**Fix.** That is now the failure `probe`, unless `--trust-reload` is set. The map and the file still follow. Asking the master socket was not built: it needs another address, and does not exist with `-sf`.

**Cost.** Such a sidecar fails waits until it shares the namespace or gets the flag.

**Tests.** `TestInvisibleHAProxyFailsTheWaitUnlessItIsTrusted`.

**Ported script and changed test.** The script now allows its first wait to fail too. An independent tester (a model) saw it pass because all three waits fail. That is the fix, but the script then never checks the block itself. The tester judged the successors of `TestInvisibleProcessesAreReported` stricter.
