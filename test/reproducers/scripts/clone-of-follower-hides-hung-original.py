#!/usr/bin/env python3
# Two followers have one name, and copies of one data directory, as clones of an image do. One hangs, and `--wait` fails.
# After a restart of the other, `--wait` passes.
# Expected: it fails until --ephemeral has passed. --control gives the second an empty data directory.
import shutil
import signal
import time

from lib.followers import IS_CONTROL, SetupError, run_reproducer
from lib.namespace_cluster import wait_until


def find_violation(cluster):
    token = cluster.create_token("join", "--join", "replica-1")
    cluster.start_follower("first", token, "replica-1", server_name="localhost")
    cluster.stop_process("first")
    if not IS_CONTROL:
        shutil.copytree(cluster.directory / "first", cluster.directory / "second")
    for name in ("first", "second"):
        cluster.start_follower(name, token, "replica-1", server_name="localhost")
    time.sleep(3)  # Until the first reports again, the second may count as its successor.
    if not wait_until(lambda: "2 followers" in cluster.run_epilog("put", "routes/api", "pool-a", "--wait", quiet=True).stdout, 30):
        raise SetupError("--wait does not count both followers")
    cluster.processes["first"].send_signal(signal.SIGSTOP)
    if cluster.run_epilog("put", "routes/api", "pool-b", "--wait", "--timeout", "5s", check=False).returncode != 9:
        raise SetupError("--wait did not fail beside the hung follower")
    cluster.stop_process("second")
    cluster.start_follower("second", token, "replica-1", server_name="localhost")
    time.sleep(4)
    if cluster.run_epilog("put", "routes/api", "pool-c", "--wait", "--timeout", "5s", check=False).returncode == 0:
        return "--wait passed although the first follower hangs"


run_reproducer(find_violation, voter_count=1, replica_count=1)
