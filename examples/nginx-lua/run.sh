#!/usr/bin/env bash
# Runs nginx, and `epilog render` for its map of redirects, until interrupted.
set -euo pipefail

address=${REPLICA_RESP:-127.0.0.1:7116}
proxy_port=${PROXY_PORT:-8080}
probe_port=$((proxy_port + 1))
directory=$(mktemp -d)
chmod 755 "$directory"
# SIGINT makes epilog render unregister its temporary file.
trap 'kill -INT $(jobs -p) 2>/dev/null || true; wait; rm -r "$directory"' EXIT
for file in nginx.conf route.lua; do
  sed -e "s|\${NGINX_MODULES}|${NGINX_MODULES:-/usr/lib/nginx/modules}|" \
    -e "s|\${PROXY_PORT}|$proxy_port|; s|\${PROBE_PORT}|$probe_port|" \
    -e "s|\${REPLICA_HOST}|${address%:*}|; s|\${REPLICA_PORT}|${address##*:}|" "$(dirname "$0")/$file" >"$directory/$file"
done

nginx=(nginx -e stderr -p "$directory" -c nginx.conf)
render=(epilog render --prefix edge/redirects/ --format nginx-map --nginx-bucket-size 256 --allow-empty
  --nginx-source "\$uri" --nginx-variable redirect --output "$directory/redirects.map")
# Exit code 9 means that the file is installed, but an entry cannot be rendered.
"${render[@]}" --once || [[ $? == 9 ]]
"${nginx[@]}" &
"${render[@]}" --reload "$(printf '%q ' "${nginx[@]}") -s reload" --probe "http://127.0.0.1:$probe_port/" &
wait -n
