#!/usr/bin/env bash
# Writes at a voter and reads at a replica with etcdctl.
set -euo pipefail

voter=(etcdctl --endpoints "${VOTER_ETCD:-127.0.0.1:7102}" --user epilog --password "${EPILOG_TOKEN:?set it to a token that may write demo/}")
replica=(etcdctl --endpoints "${REPLICA_ETCD:-127.0.0.1:7117}")

echo '# Put, then compare and swap'
"${voter[@]}" put demo/pool blue
"${voter[@]}" txn <<'END'
value("demo/pool") = "blue"

put demo/pool green
put demo/weight 100

get demo/pool

END

echo '# The replica follows, and needs no token on loopback'
until [[ $("${replica[@]}" get demo/weight --print-value-only) == 100 ]]; do
  ((SECONDS < 30)) || exit 1
  sleep 0.1
done
"${replica[@]}" get --prefix demo/ --order DESCEND
"${replica[@]}" endpoint health
"${replica[@]}" endpoint status
"${replica[@]}" member list

echo '# The replica refuses writes'
"${replica[@]}" put demo/pool red 2>&1 | grep '^Error' || true

echo '# Delete, and print what was deleted'
"${voter[@]}" del --prefix demo/ --prev-kv
