# The reload at `render`'s start hung on a stale PID file

**Found by** an independent tester (a model), in the change that made `render` reload at each start.

**How it showed.** nginx and `render` were killed, and `render` started first. nginx then got no rule change for a minute, and the site reported no failure.

**Cause.** nginx's reload script read the old PID once, and waited for workers of that process until `--command-timeout`.

**Fix.** While it waits, the script fails once that process is gone or the PID file names another. `render` reports that, and repeats the reload.

**Cost.** An installed copy of the script must be replaced. If another program has the old PID, the script still waits until nginx starts.

**Test.** `TestNginxReloadScriptFailsForAStalePIDFile`. The tester's script passes.
