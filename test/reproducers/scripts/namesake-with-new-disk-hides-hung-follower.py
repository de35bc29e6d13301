#!/usr/bin/env python3
"""Two followers of one name run side by side. One hangs, and the other restarts with an empty directory, as a container does.

Expected (sites.md, "A restart or a reload of one does not end the other"): --wait still fails. With --control it keeps its directory.
"""

import shutil
import signal
import time

from lib.followers import IS_CONTROL, SetupError, run_reproducer


def find_violation(cluster):
    token = cluster.create_token("servers", "--join", "replica-1")
    for name in ("hung", "healthy"):
        cluster.start_follower(name, token, "replica-1", server_name="edge")
    time.sleep(5)
    cluster.processes["hung"].send_signal(signal.SIGSTOP)
    if cluster.run_epilog("put", "routes/api", "1", "--wait", "--timeout", "3s", check=False).returncode == 0:
        raise SetupError("the first wait passed")
    cluster.stop_process("healthy")
    if not IS_CONTROL:
        shutil.rmtree(cluster.directory / "healthy")
    cluster.start_follower("healthy", token, "replica-1", server_name="edge")
    if cluster.run_epilog("put", "routes/api", "2", "--wait", "--timeout", "6s", check=False).returncode == 0:
        return "--wait passed, although the hung follower lacks the commit"


run_reproducer(find_violation, voter_count=1, replica_count=1)
