#!/bin/sh
# Usage: reload.sh PID_FILE [NGINX_FLAG...]
# Reloads nginx, and returns once it runs the new configuration. `nginx -s reload` alone succeeds before
# that, and also if the master then rejects the configuration, for example because a port is in use.
set -e
master=$(cat "$1")
shift
old_workers=$(pgrep -P "$master")
nginx "$@" -s reload
# The master gives no sign of a rejection, so this loop then runs until the --command-timeout of epilog render.
until pgrep -P "$master" | grep -qvxF "$old_workers"; do
  sleep 0.1
done
