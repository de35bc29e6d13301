#!/bin/sh
# Usage: reload.sh PID_FILE [NGINX_FLAG...]
# Reloads nginx, and returns once it runs the new configuration. `nginx -s reload` alone succeeds before
# that, and also if the master then rejects the configuration, for example because a port is in use.
set -e
master=$(cat "$1")
# A reload that another caller started may have read the files too early, so callers take turns.
exec 9<"$1"
flock 9
shift
list_accepting_workers() {
  pgrep -P "$master" -f '^nginx: worker process *$'
}
# So may a load that is in progress without that lock. The master blocks signals except while it is idle.
while grep -q '^SigBlk:.*[1-9a-f]' "/proc/$master/status"; do
  sleep 0.1
done
until old_workers=$(list_accepting_workers); do
  sleep 0.1
done
nginx "$@" -s reload
# The master gives no sign of a rejection, so this loop then runs until the --command-timeout of epilog render.
while list_accepting_workers | grep -qxF "$old_workers"; do
  sleep 0.1
done
