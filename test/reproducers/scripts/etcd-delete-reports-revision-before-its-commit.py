#!/usr/bin/env python3
# A rollout adds a key that only its canary has. An etcd delete of that key commits and removes it, but its response has
# the revision before that commit. A read at that revision, or with it as the minimum index, still shows the key.
# Expected: the key is absent at the revision in the response to its delete.
# --control publishes the key without a rollout.
import json

from lib.namespace_cluster import create_deployment, enter_namespace, wait_until
from lib.protocols import IS_CONTROL, report_result, require, run_etcdctl, start_nodes

enter_namespace()
with create_deployment({"voter-1": "127.0.0.1:7000"}, {"site-1": "127.0.0.1:7010"}) as deployment:
    start_nodes(deployment)
    rule_set = {"prefix": "block/", "complete": True}
    if not IS_CONTROL:
        rule_set["rollout"] = {"only": ["site=site-1"]}
    ops = [{"op": "put", "key": f"block/{name}", "value": "1"} for name in "az"]
    status, body = deployment.send_request("voter-1", "POST", "/v1/txn", json.dumps({"rule_set": rule_set, "ops": ops}))
    require(status == 200, f"the publication returned {status}: {body}")

    def call_etcd(*arguments):
        result = run_etcdctl(deployment, "site-1", *arguments, "-w", "json")
        require(result.returncode == 0, f"etcdctl {arguments}: {result.stderr}")
        return json.loads(result.stdout)

    require(wait_until(lambda: "kvs" in call_etcd("get", "block/a"), 5), "site-1 lacks the key")
    revision = call_etcd("del", "block/a")["header"]["revision"]
    current = call_etcd("get", "block/a")
    require("kvs" not in current, "the key was not deleted")
    is_present = "kvs" in call_etcd("get", "block/a", "--rev", str(revision))
    failure = f"the delete committed at revision {current['header']['revision']} but reported {revision}, at which the key exists"
    report_result([failure] if is_present else [], f"the key is absent at the reported revision {revision}")
