#!/bin/sh
# Reloads HAProxy through the master socket in $1, and fails if HAProxy rejects the new configuration.

# While HAProxy 2.6 is loading, it drops both SIGUSR2 and commands on that socket without an error.
# Only an answer proves that it has read the line.
send_command() {
  until echo "$2" | socat -t 30 - "UNIX-CONNECT:$1" | grep "$3"; do
    sleep 0.1
  done
}

send_command "$1" 'show version; reload' .
# The master counts the reloads that have failed since the last successful one.
if ! send_command "$1" 'show proc' master | grep -F '[failed: 0]'; then
  echo 'HAProxy has rejected the reload, and still runs the previous configuration; see its log' >&2
  exit 1
fi
