# `--wait` passed although nginx had rejected the reload

**Found by** an independent tester (a model).

**How it showed.** `nginx -s reload` exited with 0 while a port was in use. Without `--probe`, the wait passed and nginx kept the old route.

**Cause.** The command's exit code counted as a confirmation.

**Fix.** `--reload` without `--probe` reports the failure `probe`, unless `--trust-reload` is set. Refusing to start was rejected: an upgrade would then keep every later block from the proxy. The flag has an environment variable, which can be set before the upgrade.

**Cost.** Such a `render` fails its site's waits and status after the upgrade, until it gets one of the two flags.

**Tests.** `TestWaitSaysWhenNoProxyHasConfirmed`.

**Ported scripts and changed tests.** `nginx-reloads-accumulate-old-workers`, `wait-passes-before-nginx-reloads` and `render-as-init-process-leaves-zombies` now pass `--trust-reload`, and so do the tests with `--reload` and no `--probe`. An independent tester (a model) saw the scripts pass, and judged them and the tests equal. The helper `waitForRegistration` is slightly looser.
