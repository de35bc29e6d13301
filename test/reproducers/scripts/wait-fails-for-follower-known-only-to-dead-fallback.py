#!/usr/bin/env python3
"""While another site's replica is down, the wait for a healthy site fails for a follower that no longer serves it.

The follower has an administrator's token, serves replica-1, and lists replica-2 as its fallback, which dies. The follower then
gets a join token of replica-3.
Expected: the wait for replica-1 passes. With --control replica-2 stays up.
"""

import time

from lib.followers import IS_CONTROL, run_reproducer


def find_violation(cluster):
    deployment = cluster.deployment
    cluster.start_follower("edge", cluster.admin_token, "replica-1,replica-2")
    time.sleep(4)
    if not IS_CONTROL:
        deployment.kill_node("replica-2")
    cluster.write_file("edge.token", cluster.create_token("servers", "--join", "replica-3"))
    time.sleep(5)
    result = cluster.run_epilog("override", "put", "routes/api", "own", "--only", "site=replica-1", "--wait", "--timeout", "10s", check=False)
    if result.returncode != 0:
        return "the wait for replica-1 fails, although it is current and no follower serves it"


run_reproducer(find_violation, voter_count=1, replica_count=3)
