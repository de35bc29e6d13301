#!/usr/bin/env python3
# A reload (SIGHUP) keeps a plaintext Redis connection, but discards the cursors of SCAN, SSCAN and HSCAN. The next page fails.
# Expected: "no read fails", and such a client sees "Nothing" (docs/reference/nodes.md, Reloading a node).
# --control leaves out the reload.
import json

from lib.upgrade import IS_CONTROL, RedisError, SetupError, run_reproducer

KEY_COUNT = 3000


def find_violation(cluster):
    operations = [{"op": "put", "key": f"blocked/{i:05}", "value": ""} for i in range(KEY_COUNT)]
    index = json.loads(cluster.send_request("voter-1", "POST", "/v1/txn", {"ops": operations}).body)["index"]
    cluster.send_request("replica-1", "GET", f"/v1/kv/started?min_index={index}")
    connection = cluster.connect_redis("replica-1")
    cursor, members = connection.call("SSCAN", "blocked", 0)
    if cursor == "0" or not IS_CONTROL and not cluster.reload_node("replica-1"):
        raise SetupError(f"the cursor is {cursor}, or the reload failed")
    while cursor != "0":
        reply = connection.call("SSCAN", "blocked", cursor)
        if isinstance(reply, RedisError):
            return f"SSCAN failed after {len(members)} of {KEY_COUNT} members: {reply}"
        cursor, members = reply[0], members + reply[1]
    if len(members) != KEY_COUNT:
        return f"SSCAN returned {len(members)} members, expected {KEY_COUNT}"


run_reproducer(find_violation, voter_count=1, replica_count=1)
