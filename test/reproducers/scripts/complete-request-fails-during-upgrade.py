#!/usr/bin/env python3
"""During the upgrade, two valid HTTP requests with `rule_set.complete` get 400.

1. The retry of a committed request, with its request ID, at a node of the other release, which must return the first result.
2. A request with `restored_index` at an upgraded site, while the leader runs 40c47cac.
--control upgrades the whole fleet first.
"""
import json

from lib.fleet import IS_CONTROL, report_result, require_setup
from lib.mixed_fleet import start_mixed_fleet

with start_mixed_fleet(["r1", "r2", "v1"] if IS_CONTROL else ["r1"]) as deployment:
    def publish_rule_set(name, prefix, **members):
        status, body = deployment.send_request(name, "POST", "/v1/txn", json.dumps({
            "request_id": prefix, "rule_set": {"prefix": prefix, "complete": True, **members},
            "ops": [{"op": "put", "key": prefix + "api", "value": "pool-a"}]}))
        print(f"{prefix} at {name}: {status} {body.decode().strip()}")
        return status

    require_setup(publish_rule_set("r2", "routes/") == 200, "the first attempt failed")
    retry_status = publish_rule_set("r1", "routes/")
    restore_status = publish_rule_set("r1", "limits/", restored_index=1)
    report_result((retry_status, restore_status) != (200, 200), f"retry: {retry_status}; restored_index: {restore_status}")
