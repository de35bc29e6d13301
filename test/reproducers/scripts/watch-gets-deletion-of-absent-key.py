#!/usr/bin/env python3
# A transaction puts one key, and deletes another that has never existed. A watch delivers that deletion.
# Expected: only the put. --control leaves out the deletion.
from lib.followers import IS_CONTROL, SetupError, run_reproducer
from lib.namespace_cluster import wait_until


def find_violation(cluster):
    cluster.start_process("watch", cluster.deployment.binary, "watch", "routes/", environment=cluster.build_environment())
    if not wait_until(lambda: cluster.put_value("routes/first", "1") and "first" in cluster.read_log("watch"), 30):
        raise SetupError("the watch did not start")
    operations = [{"op": "put", "key": "routes/last", "value": "1"}] + ([] if IS_CONTROL else [{"op": "delete", "key": "routes/absent"}])
    cluster.send_request("voter-1", "POST", "/v1/txn", {"ops": operations})
    cluster.put_value("routes/marker", "1")
    if not wait_until(lambda: all(key in cluster.read_log("watch") for key in ("last", "marker")), 30):
        raise SetupError("the watch did not deliver the puts")
    if "absent" in cluster.read_log("watch"):
        return "the watch delivered the deletion of routes/absent"


run_reproducer(find_violation, voter_count=1, replica_count=0)
