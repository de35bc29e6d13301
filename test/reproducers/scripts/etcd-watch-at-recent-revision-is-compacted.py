#!/usr/bin/env python3
# A cluster has been idle for longer than --log-retention (here 10 s). A client reads, and then watches from the revision
# of that read, as etcd's `concurrency.Election.Observe` does. If any key is written in between, the watch is canceled as
# compacted from about half a second later, even at a voter, although that revision was current a moment before.
# Expected: the watch starts and delivers the write.
# --control omits the idle period.
import json
import subprocess
import time

from lib.namespace_cluster import create_deployment, enter_namespace
from lib.protocols import IS_CONTROL, get_etcd_address, put_key, report_result, run_etcdctl, start_nodes

enter_namespace()
with create_deployment({"voter-1": "127.0.0.1:7000"}) as deployment:
    start_nodes(deployment, "--log-retention", "10s")
    for step in range(60):
        if IS_CONTROL or step == 0:
            put_key(deployment, "voter-1", "other", "value")
        time.sleep(0.5)
    revision = json.loads(run_etcdctl(deployment, "voter-1", "get", "leader", "-w", "json").stdout)["header"]["revision"]
    put_key(deployment, "voter-1", "leader", "host-2")
    time.sleep(2)
    result = subprocess.run(["timeout", "2", "etcdctl", "--endpoints", get_etcd_address(deployment, "voter-1"), "--user",
                             f"epilog:{deployment.token}", "watch", "--rev", str(revision), "leader"], capture_output=True, text=True)
    failure = f"the watch from revision {revision}, which was current 2 s before, failed: {result.stderr.splitlines()[:1]}"
    report_result([] if "host-2" in result.stdout else [failure], "the watch delivered the write")
