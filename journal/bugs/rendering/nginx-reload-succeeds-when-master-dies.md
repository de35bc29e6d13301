# nginx's reload script succeeded if the master died

**Found by** an independent tester (a model).

**How it showed.** The master was killed while it loaded a large map. `apply --wait` exited with 0, and the orphaned workers served the old map.

**Cause.** The script waited only until the master had no old worker, which is also true of a dead master.

**Fix.** It also requires a new worker, and fails once the master is gone.

**Cost.** An installed copy of the script must be replaced. While no parent reaps the dead master, the script waits until `--command-timeout`.

**Test.** `TestNginxReloadScriptRequiresANewWorker`. The tester's script passes.
