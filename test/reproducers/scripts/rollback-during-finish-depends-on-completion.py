#!/usr/bin/env python3
"""Two kinds of `rollback --freeze` still give another result just after a finish than after the rollout's completion.

1. `--to TAG`, where the finished rollout and an older version have that tag, goes to the older one.
2. `--to previous`, where that state is empty, empties every site without asking.
--control sends each after the completion. It uses HTTP, because the interval is short for 60,000 keys.
"""
import json
import threading
import time

from lib.fleet import IS_CONTROL, get_value, report_result, require_client, run_client, start_fleet
from lib.namespace_cluster import enter_namespace

enter_namespace()
with start_fleet(1, 1) as deployment:
    def apply_version(prefix, value, *flags, padding_count=0):
        (deployment.directory / "v.yaml").write_text(f"api: {value}\n" + "".join(f"k{i}: 1\n" for i in range(padding_count)))
        require_client(deployment, "v1", "apply", "--prefix", prefix, "v.yaml", *flags)

    def finish_and_roll_back(prefix, target):
        apply_version(prefix, "v3", "--only", "site=r1", "--tag", "stable", padding_count=60_000)
        def fetch_rollouts():
            return deployment.send_request("v1", "GET", f"/v1/rollouts?prefix={prefix}")[1]
        finish = threading.Thread(target=run_client, args=(deployment, "v1", "rollout", "finish", "--prefix", prefix))
        finish.start()
        while finish.is_alive() and (IS_CONTROL or b'"active"' in fetch_rollouts()):
            time.sleep(0.001)
        status, body = deployment.send_request("v1", "POST", "/v1/txn", json.dumps(
            {"ops": [], "freeze": [{"prefix": prefix, "reason": "incident"}], "rule_set": {"prefix": prefix, "rollback_to": target}}))
        finish.join()
        print(f"rollback of {prefix} to {target}: {status} {body.decode().strip()}")
        return get_value(deployment, "r1", prefix + "api", "?consistency=linearizable")

    apply_version("tagged/", "v1", "--tag", "stable")
    apply_version("tagged/", "v2")
    apply_version("emptied/", "v1")
    require_client(deployment, "v1", "del", "--prefix", "emptied/", "--yes")
    values = [finish_and_roll_back("tagged/", "stable"), finish_and_roll_back("emptied/", "previous")]
    report_result(values != ["v3", "v3"], f"the site serves {values}, expected v3 for both")
