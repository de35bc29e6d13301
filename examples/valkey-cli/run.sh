#!/usr/bin/env bash
# Writes and reads at a replica with valkey-cli. Arguments go to valkey-cli: -3 selects RESP3.
set -euo pipefail

address=${REPLICA_RESP:-127.0.0.1:7116}
export REDISCLI_AUTH=${EPILOG_TOKEN:?set it to a token that may write demo/}

valkey-cli -h "${address%:*}" -p "${address##*:}" --no-raw "$@" <<'END'
MSET demo/routes/shop.test/ blue demo/routes/shop.test/api/ green
SET demo/blocklist/203.0.113.0/24 scraper EX 3600
GET demo/routes/shop.test/
HGETALL demo/routes
SCAN 0 MATCH demo/blocklist/*
EPILOG.MATCHPREFIX demo/routes/ shop.test/api/orders
EPILOG.MATCHCIDR demo/blocklist/ 203.0.113.7
DEL demo/routes/shop.test/ demo/routes/shop.test/api/ demo/missing
INFO epilog
END
