#!/usr/bin/env python3
"""A nested team's freezes use up the quota of the outer team, whose incident command `rollback --freeze` is then refused.

Expected: the outer team, which has no freeze of its own, rolls back and freezes, as at 40c47cac.
--control gives the nested team 19,999 freezes instead of 20,000."""
import json

from lib.fleet import IS_CONTROL, get_value, print_client, report_result, require_client, require_setup, start_fleet
from lib.namespace_cluster import enter_namespace

enter_namespace()
with start_fleet(1, 0) as deployment:
    outer_token, nested_token = (require_client(deployment, "v1", "token", "create", name, "--own", prefix, "--yes").strip()
                                 for name, prefix in (("outer", "routes/"), ("nested", "routes/search/")))
    deployment.token = outer_token
    for value in ("good", "bad"):
        (deployment.directory / "input.jsonl").write_text(json.dumps({"key": "routes/default", "value": value}) + "\n")
        require_client(deployment, "v1", "apply", "--prefix", "routes/", "input.jsonl", "--keys=full", "--yes")
    deployment.token = nested_token
    for numbers in (range(10_000), range(10_000, 20_000 - IS_CONTROL)):
        body = json.dumps({"ops": [], "freeze": [{"prefix": f"routes/search/{number}/", "reason": "migration"} for number in numbers]})
        status, response = deployment.send_request("v1", "POST", "/v1/txn", body)
        require_setup(status == 200, f"the freezes failed: {response}")
    deployment.token = outer_token
    print_client(deployment, "v1", "rollback", "--prefix", "routes/", "--to", "previous", "--freeze", "--yes")
    value = get_value(deployment, "v1", "routes/default")
    report_result(value != "good", f"routes/default is {value!r}")
