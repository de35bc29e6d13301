# nginx's reload script took a respawned worker for a reload

**Found by** an independent tester (a model).

**How it shows.** nginx has one worker, and its master rejects a reload because a port is in use. The worker is killed while the script waits. `apply --wait` exits with 0, and nginx serves the old map.
With a valid map of two million networks, a kill during its load made `--wait` pass 7 s early.

**Cause.** The script takes new workers without any old one for a reload. The master replaces a dead worker with one of the old configuration.

**Fix.** `render` [asks the proxy for a fingerprint](../../proxy-fingerprint.md), and the script needs to see both generations of workers at once.

**Tests.** `TestNginxReloadScriptIgnoresARespawnedWorker` and `TestWaitFailsAfterNginxRespawnsItsWorkers`.
