# nginx's reload script takes a respawned worker for a reload (open)

**Found by** an independent tester (a model).

**How it shows.** nginx has one worker, and its master rejects a reload because a port is in use. The worker is killed while the script waits. `apply --wait` exits with 0, and nginx serves the old map.
With a valid map of two million networks, a kill during its load made `--wait` pass 7 s early.

**Cause.** The script takes new workers without any old one for a reload. The master replaces a dead worker with one of the old configuration.

**Why it is open.** No fix was tried, for lack of time. The two cases have the same processes, so the script needs another sign, such as a value that the running configuration serves.

**Test,** expected to fail: `TestNginxReloadScriptIgnoresARespawnedWorker`.
