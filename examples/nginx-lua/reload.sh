#!/bin/sh
# Usage: reload.sh PID_FILE [NGINX_FLAG...]
# For an nginx that cannot answer `epilog render --probe`, which needs no script and proves more.
# Reloads nginx, and returns once it runs the new configuration. `nginx -s reload` alone succeeds before that,
# and also if the master then rejects the configuration, for example because a port is in use.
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
  sleep 0.02
}
has_new_child() {
  # The window is short, so this starts no process. The file has no line end, at which read fails.
  read -r children <"/proc/$master/task/$master/children" || [ -e "/proc/$master/task/$master/children" ] || exit 1
  for child in $children; do
    case " $old_children " in *" $child "*) ;; *) return 0 ;; esac
  done
  return 1
}
has_all_old_workers() {
  for worker in $old_workers; do
    [ -d "/proc/$worker" ] || return 1
  done
}
# A new worker alone proves nothing, because the master also replaces one that crashes, with the old configuration.
# It reaps that one first. After a reload it instead keeps every old worker for 100 ms beside the new ones.
# The master gives no sign of a rejection, so this loop then runs until the --command-timeout of epilog render.
wait_for_both_generations() {
  until has_new_child; do
    has_all_old_workers || return 1
    wait_for_master
  done
  has_all_old_workers
}
# An attempt fails if a worker crashes, or if a busy host lets the script miss those 100 ms.
for _ in 1 2 3 4 5; do
  # A load without the lock may have read the files too early as well. The master blocks signals except while it is idle.
  while grep -q '^SigBlk:.*[1-9a-f]' "/proc/$master/status"; do
    wait_for_master
  done
  until old_workers=$(list_accepting_workers); do
    wait_for_master
  done
  old_children=$(pgrep -d ' ' -P "$master")
  nginx "$@" -s reload
  if wait_for_both_generations; then
    # The workers of a master that has died are no longer listed, but still serve the old configuration.
    until workers=$(list_accepting_workers) && ! echo "$workers" | grep -qxF "$old_workers"; do
      wait_for_master
    done
    exit 0
  fi
  wait_for_master
done
echo 'nginx has replaced workers, but may not have reloaded; see its error log' >&2
exit 1
