#!/usr/bin/env python3
"""A follower of a follower serves reads up to 1 s before any check can know it, so `--wait` passes without it.

The middle follower forwards its registry less often the more entries it has, departed ones included. A new server that
pauses or is cut off just after it is ready then lacks a change that `--wait` confirms. Expected: the wait fails.
With --control no other follower has been below the middle one.
"""

import signal
import time

from lib.followers import IS_CONTROL, SetupError, run_reproducer
from lib.namespace_cluster import wait_until

ATTEMPT_COUNT = 10


def find_violation(cluster):
    cluster.add_follower_site("shop", "routes/")
    token = cluster.create_token("shop-servers", "--join", "shop")
    cluster.start_follower("till", token, "replica-1")
    departed_names = [f"departed-{i}" for i in range(0 if IS_CONTROL else 39)]
    for name in departed_names:
        cluster.start_follower(name, token, "till", ready_timeout=0)
    if not wait_until(lambda: all(map(cluster.is_ready, departed_names)), 60):
        raise SetupError("the followers are not ready")
    for name in departed_names:
        cluster.stop_process(name)
    time.sleep(2)

    miss_count = 0
    for attempt in range(ATTEMPT_COUNT):
        name = f"server-{attempt}"
        time.sleep(attempt / ATTEMPT_COUNT)
        cluster.start_follower(name, token, "till")
        if cluster.send_request(name, "GET", "/v1/scan?prefix=routes/").status != 200:
            raise SetupError(f"{name} is ready but answers no read")
        cluster.processes[name].send_signal(signal.SIGSTOP)
        result = cluster.run_epilog("put", "routes/api", attempt, "--wait", "--timeout", "2s", check=False, quiet=True)
        miss_count += result.returncode == 0
        cluster.processes[name].send_signal(signal.SIGCONT)
        time.sleep(1.2)
        cluster.stop_process(name)
        time.sleep(1.2)
    if miss_count:
        return f"in {miss_count} of {ATTEMPT_COUNT} attempts, --wait passed while a follower that had served a read was paused"


run_reproducer(find_violation, replica_count=1)
