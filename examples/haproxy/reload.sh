#!/bin/sh
# Reloads HAProxy through the master socket in $1. While HAProxy 2.6 is still loading, it drops both SIGUSR2 and
# commands on that socket without an error. The answer to `show version` proves that it has read the line.
until echo 'show version; reload' | socat -t 30 - "UNIX-CONNECT:$1" | grep .; do
  sleep 0.1
done
