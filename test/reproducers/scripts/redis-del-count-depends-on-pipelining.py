#!/usr/bin/env python3
# A rollout adds keys that only its canary has. A Redis DEL or SREM of such a key removes it in every case, but answers 1
# if it is sent alone, and 0 in a pipeline or beside another key.
# Expected: pipelined writes have the replies that they have one by one.
# --control publishes the keys without a rollout.
import json

from lib.namespace_cluster import create_deployment, enter_namespace
from lib.protocols import IS_CONTROL, RespConnection, get_resp_address, report_result, require, start_nodes

enter_namespace()
with create_deployment({"voter-1": "127.0.0.1:7000"}, {"site-1": "127.0.0.1:7010"}) as deployment:
    start_nodes(deployment)
    rule_set = {"prefix": "block/", "complete": True}
    if not IS_CONTROL:
        rule_set["rollout"] = {"only": ["site=site-1"]}
    ops = [{"op": "put", "key": f"block/{name}", "value": "1"} for name in "abcdz"]
    status, body = deployment.send_request("voter-1", "POST", "/v1/txn", json.dumps({"rule_set": rule_set, "ops": ops}))
    require(status == 200, f"the publication returned {status}: {body}")
    connection = RespConnection(get_resp_address(deployment, "site-1"), deployment.token)
    connection.send_command("EPILOG.MININDEX", json.loads(body)["index"])
    require(connection.send_command("SCARD", "block") == 5, "site-1 lacks the keys")
    one_by_one = [connection.send_command("DEL", "block/a"), connection.send_command("SREM", "block", "b")]
    pipelined = connection.send_pipeline([("DEL", "block/c"), ("SREM", "block", "d")])
    require(connection.send_command("SMEMBERS", "block") == ["z"], "the keys were not deleted")
    message = f"DEL and SREM answered {one_by_one} one by one, and {pipelined} in a pipeline"
    report_result([message] if one_by_one != pipelined else [], message)
