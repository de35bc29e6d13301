#!/usr/bin/env python3
"""Two followers, one of them of 40c47cac, that are each other's fallback pass one `epilog status` back and forth until they refuse local reads.

While their replica is unreachable, each follows the other. Every hop of the request opens another connection, until the
file descriptors (4,096 here) run out. Expected: the command fails or answers, and local reads keep working.
With --control only one of them has the other as its fallback.
"""

import os
import resource
import time

from lib.followers import IS_CONTROL, run_reproducer
from lib.releases import build_release


def find_violation(cluster):
    resource.setrlimit(resource.RLIMIT_NOFILE, (4096, 4096))
    cluster.put_value("routes/api", "pool-a")
    cluster.add_follower_site("shop")
    token = cluster.create_token("shop-servers", "--join", "shop")
    cluster.allocate_port("till-2")
    new_binary, cluster.deployment.binary = cluster.deployment.binary, build_release("40c47cac")
    cluster.start_follower("till-1", token, "replica-1" if IS_CONTROL else "replica-1,till-2")
    cluster.deployment.binary = new_binary
    cluster.start_follower("till-2", token, "replica-1,till-1")
    cluster.deployment.kill_node("replica-1")
    time.sleep(4)

    cluster.start_process("status", cluster.deployment.binary, "status", environment=cluster.build_environment("till-2"))
    peak_descriptor_count = failure_count = read_count = 0
    deadline = time.monotonic() + 20
    while time.monotonic() < deadline:
        peak_descriptor_count = max(peak_descriptor_count, len(os.listdir(f"/proc/{cluster.processes['till-2'].pid}/fd")))
        for name in ("till-1", "till-2"):
            read_count += 1
            failure_count += cluster.send_request(name, "GET", "/v1/kv/routes/api", timeout=3).status != 200
        time.sleep(0.05)
    summary = f"till-2 had up to {peak_descriptor_count} open descriptors, and {failure_count} of {read_count} local reads failed"
    print(summary)
    if failure_count or peak_descriptor_count > 1000:
        return f"after one `epilog status`, {summary}"


run_reproducer(find_violation, voter_count=1, replica_count=1)
