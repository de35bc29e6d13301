#!/usr/bin/env python3
# A follower that gets SIGTERM between the two programs of a reload does not unregister. So `--wait` fails for
# --ephemeral (5 minutes). Expected: SIGTERM unregisters it. --control lets the next program start first.
import signal
import time

from lib.followers import IS_CONTROL, run_reproducer


def check_registration(cluster):
    cluster.start_follower("follower-1", cluster.create_token("servers", "--join", "replica-1"), "replica-1")
    cluster.run_epilog("put", "routes/api", "pool-a", "--wait")
    cluster.processes["follower-1"].send_signal(signal.SIGHUP)
    deadline = time.monotonic() + 30
    while "handing over" not in cluster.read_log("follower-1") and time.monotonic() < deadline:
        time.sleep(0.001)
    if IS_CONTROL:
        time.sleep(3)
    cluster.stop_process("follower-1")
    result = cluster.run_epilog("put", "routes/api", "pool-b", "--wait", "--timeout", "5s", check=False)
    if result.returncode != 0:
        return f"put --wait exits with {result.returncode}"


run_reproducer(check_registration, voter_count=1, replica_count=1)
