#!/usr/bin/env python3
"""A crashed follower that returns with a data directory older than its crash fails every wait for 5 minutes.

The server runs on disk-1, then on disk-2, crashes, and returns on disk-1. With --copy it returns on a copy of another server's
directory instead. Expected (sites.md, "Returns under its name after a crash, with any disk: Continues"): waits pass, as at 40c47cac.
With --control it returns on an empty directory.
"""

import shutil
import signal
import sys
import time

from lib.followers import IS_CONTROL, run_reproducer


def find_violation(cluster):
    token = cluster.create_token("servers", "--join", "replica-1")
    cluster.start_follower("disk-1", token, "replica-1", server_name="neighbor" if "--copy" in sys.argv else "edge")
    time.sleep(2)
    cluster.stop_process("disk-1")
    shutil.copytree(cluster.directory / "disk-1", cluster.directory / "copy")
    cluster.start_follower("disk-2", token, "replica-1", server_name="edge")
    time.sleep(6)
    cluster.run_epilog("put", "routes/api", "1", "--wait", "--timeout", "5s")
    cluster.stop_process("disk-2", signal.SIGKILL)
    time.sleep(1)
    directory = "empty" if IS_CONTROL else "copy" if "--copy" in sys.argv else "disk-1"
    cluster.start_follower(directory, token, "replica-1", server_name="edge")
    time.sleep(10)
    if cluster.run_epilog("put", "routes/api", "2", "--wait", "--timeout", "10s", check=False).returncode != 0:
        return "--wait fails 20 s after the only server of that name has returned and is current"


run_reproducer(find_violation, voter_count=1, replica_count=1)
