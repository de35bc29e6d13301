#!/usr/bin/env bash
# Runs HAProxy, and `epilog render` for its map of routes, until interrupted.
set -euo pipefail

directory=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -r "$directory"' EXIT
HAPROXY_CONFIG=$(dirname "$0")/haproxy.cfg
export HAPROXY_CONFIG ROUTES_MAP=$directory/routes.map PID_FILE=$directory/haproxy.pid PROXY_PORT=${PROXY_PORT:-8080}

# shellcheck disable=SC2016 # epilog render runs the commands in a shell.
check='ROUTES_MAP=$EPILOG_RENDER_FILE haproxy -c -q -f "$HAPROXY_CONFIG"' reload='kill -USR2 "$(cat "$PID_FILE")"'
render=(epilog render --prefix hosts/ --format haproxy-map --output "$ROUTES_MAP" --check "$check")
"${render[@]}" --once
haproxy -W -db -f "$HAPROXY_CONFIG" -p "$PID_FILE" &
"${render[@]}" --reload "$reload" &
wait -n
