#!/usr/bin/env bash
# Runs HAProxy, and `epilog render` for its maps of routes and blocks, until interrupted.
# shellcheck disable=SC2016 # epilog render runs the quoted commands in a shell.
set -euo pipefail

directory=$(mktemp -d)
# SIGINT makes epilog render unregister its temporary file.
trap 'kill -INT $(jobs -p) 2>/dev/null || true; wait; rm -r "$directory"' EXIT
EXAMPLE_DIRECTORY=$(dirname "$0")
export EXAMPLE_DIRECTORY HAPROXY_CONFIG=$EXAMPLE_DIRECTORY/haproxy.cfg PROXY_PORT=${PROXY_PORT:-8080}
export PROBE_PORT=$((PROXY_PORT + 1))
export MASTER_SOCKET=$directory/master.sock ROUTES_MAP=$directory/routes.map BLOCK_MAP=$directory/block.map

render_routes=(epilog render --prefix hosts/ --format haproxy-map --output "$ROUTES_MAP"
  --check 'ROUTES_MAP=$EPILOG_RENDER_FILE BLOCK_MAP=/dev/null haproxy -c -q -f "$HAPROXY_CONFIG"')
render_blocks=(epilog render --prefix block/ --format haproxy-ip-map --output "$BLOCK_MAP" --allow-empty
  --check 'BLOCK_MAP=$EPILOG_RENDER_FILE haproxy -c -q -f "$HAPROXY_CONFIG"')
reload='"$EXAMPLE_DIRECTORY/reload.sh" "$MASTER_SOCKET"'

# Exit code 9 means that the file is installed, but an entry cannot be rendered.
"${render_routes[@]}" --once || [[ $? == 9 ]]
"${render_blocks[@]}" --once || [[ $? == 9 ]]
haproxy -W -db -f "$HAPROXY_CONFIG" -S "$MASTER_SOCKET" &
"${render_routes[@]}" --reload "$reload" --probe "http://127.0.0.1:$PROBE_PORT/routes" &
"${render_blocks[@]}" --reload "$reload" --probe "http://127.0.0.1:$PROBE_PORT/block" &
wait -n
