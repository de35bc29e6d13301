#!/bin/sh
# Usage: reload.sh PID_FILE [NGINX_FLAG...]
# Reloads nginx, and returns once it runs the new configuration. `nginx -s reload` alone succeeds before
# that, and also if the master then rejects the configuration, for example because a port is in use.
set -e
pid_file=$1
master=$(cat "$pid_file")
# A reload that another caller started may have read the files too early, so callers take turns.
exec 9<"$pid_file"
flock 9
shift
list_accepting_workers() {
  pgrep -P "$master" -f '^nginx: worker process *$'
}
# A crash leaves the PID file. Its process is then gone, or is another program until nginx replaces the file.
wait_for_master() {
  if [ ! -d "/proc/$master" ] || [ "$(cat "$pid_file")" != "$master" ]; then
    echo "process $master of $pid_file is not the running nginx" >&2
    exit 1
  fi
  sleep 0.1
}
# A load without that lock may have read them too early as well. The master blocks signals except while it is idle.
while grep -q '^SigBlk:.*[1-9a-f]' "/proc/$master/status"; do
  wait_for_master
done
until old_workers=$(list_accepting_workers); do
  wait_for_master
done
nginx "$@" -s reload
# The master gives no sign of a rejection, so this loop then runs until the --command-timeout of epilog render.
# The workers of a master that has died are no longer listed, but still serve the old configuration.
until workers=$(list_accepting_workers) && ! echo "$workers" | grep -qxF "$old_workers"; do
  wait_for_master
done
