# The check of old workers missed OpenResty

**Found by** an independent tester (a model), in a review of that check, by reading.

**Cause.** `render` knew only the name `nginx`, in the header `Server` and among the processes.

**Fix.** It also knows `openresty`. No real OpenResty was run.

**Left as it is.** On macOS no process is visible, so nginx is reloaded only with `--trust-reload`. The error, the manual and the upgrade's steps now say so.

**Tests.** `TestOpenRestyCountsAsNginx`.
