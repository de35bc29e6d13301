#!/usr/bin/env python3
"""A follower that left with SIGTERM during a rolling restart of its upstreams is registered again, and fails every wait.

The first upstream hears it leave while the second is down. The second then loads the old entry from its file, and the
first forgets the departure at its own restart. Expected: the registration has ended, since an upstream heard the SIGTERM.
With --control the follower stops before the rolling restart.
"""

import time

from lib.followers import IS_CONTROL, SetupError, run_reproducer
from lib.namespace_cluster import wait_until


def restart_replica(deployment, name, while_stopped=lambda: None):
    deployment.processes[name].terminate()
    deployment.processes[name].wait(30)
    while_stopped()
    deployment.start_node(name)
    if not wait_until(lambda: deployment.is_ready(name), 30):
        raise SetupError(f"{name} is not ready")
    time.sleep(3)


def find_violation(cluster):
    cluster.run_epilog("site", "label", "replica-2", "site=replica-1")
    token = cluster.create_token("servers", "--join", "replica-1")
    for name in ("stays", "leaves"):
        cluster.start_follower(name, token, "replica-1,replica-2")
    time.sleep(3)
    if IS_CONTROL:
        cluster.stop_process("leaves")
    restart_replica(cluster.deployment, "replica-2", lambda: IS_CONTROL or cluster.stop_process("leaves"))
    cluster.run_epilog("put", "routes/api", "1", "--wait", "--timeout", "10s")
    restart_replica(cluster.deployment, "replica-1")

    result = cluster.run_epilog("put", "routes/api", "2", "--wait", "--timeout", "15s", check=False)
    if result.returncode != 0:
        lines = [line for line in (result.stdout + result.stderr).splitlines() if "/leaves" in line]
        return f"--wait exited with {result.returncode}: {' '.join(' '.join(lines).split())}"


run_reproducer(find_violation)
