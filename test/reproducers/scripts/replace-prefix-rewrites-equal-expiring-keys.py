#!/usr/bin/env python3
"""`replace_prefix` rewrites a key whose value and `expires_at` are both unchanged.

A feed with `expires_at` that is sent again unchanged gives every key a new mod_index and an event.
Expected (api.md, Writes): a key that is put again with the same value is left untouched; only a put with a `ttl` renews.

--control omits `expires_at`.
"""
import json
import sys
import time

from lib.cluster import IS_CONTROL, require_setup, start_fleet
from lib.namespace_cluster import enter_namespace

KEY_COUNT = 100

enter_namespace()
with start_fleet(1, 0) as deployment:
    expiry = {} if IS_CONTROL else {"expires_at": time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 3600))}
    operations = [{"op": "replace_prefix", "key": "feed/"},
                  *({"op": "put", "key": f"feed/{number}", "value": "block", **expiry} for number in range(KEY_COUNT))]

    def send_feed():
        """Returns the mod_index of each key afterwards."""
        status, body = deployment.send_request("v1", "POST", "/v1/txn", json.dumps({"ops": operations}).encode())
        require_setup(status == 200, f"the transaction got {status} {body!r}")
        page = json.loads(deployment.send_request("v1", "GET", "/v1/scan?prefix=feed/&consistency=linearizable")[1])
        return [item["mod_index"] for item in page["items"]]

    rewritten_count = sum(before != after for before, after in zip(send_feed(), send_feed()))
    print(f"the repeated feed rewrote {rewritten_count} of {KEY_COUNT} equal keys, expected 0")
    sys.exit(1 if rewritten_count else 0)
