#!/usr/bin/env python3
"""A follower with an administrator's token keeps the site of a retired first upstream, whose waits no longer cover it.

The site continues with its second replica. The follower restarts, and then hangs. Expected: the wait for an override of the
site that it serves fails, as at 40c47cac. With --control its first upstream is not retired.
"""

import signal
import time

from lib.followers import IS_CONTROL, run_reproducer


def find_violation(cluster):
    cluster.put_value("routes/api", "base")
    cluster.run_epilog("site", "label", "replica-3", "site=replica-1")
    cluster.start_follower("edge", cluster.admin_token, "replica-1,replica-2")
    if not IS_CONTROL:
        cluster.run_epilog("site", "retire", "replica-1", "--yes")
        cluster.deployment.kill_node("replica-1")
    cluster.stop_process("edge")
    cluster.start_follower("edge", cluster.admin_token, "replica-1,replica-2")
    time.sleep(3)
    site = cluster.send_request("edge", "GET", "/v1/kv/routes/api", headers={"Epilog-Site": "?"}).headers["Epilog-Site"]
    cluster.processes["edge"].send_signal(signal.SIGSTOP)
    result = cluster.run_epilog("override", "put", "routes/api", "own", "--only", f"site={site}", "--wait", "--timeout", "5s", check=False)
    if result.returncode == 0:
        return f"--wait for site {site} passed, although a registered follower that serves it lacks the override"


run_reproducer(find_violation, voter_count=1, replica_count=3)
