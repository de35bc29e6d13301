#!/usr/bin/env python3
# A token has expired, and is refused. The only voter's clock then steps back to before its end, and the token works again.
# Expected: it stays expired. --control leaves out the backward step.
from lib.clock import build_movable_clock, set_clock_offset
from lib.followers import IS_CONTROL, SetupError, run_reproducer
from lib.namespace_cluster import wait_until


def find_violation(cluster):
    cluster.deployment.binary = build_movable_clock(cluster.directory)
    cluster.deployment.kill_node("voter-1")
    cluster.deployment.start_node("voter-1")
    if not wait_until(lambda: cluster.deployment.try_write("voter-1"), 30):
        raise SetupError("the voter did not restart")
    token = cluster.create_token("contractor", "--read", "routes/", "--expires-in", "1h")

    def has_status(expected_status):
        cluster.put_value("routes/api", "pool-a")
        return cluster.send_request("voter-1", "GET", "/v1/kv/routes/api", token=token).status == expected_status

    if not has_status(200):
        raise SetupError("the new token does not work")
    set_clock_offset(cluster.directory, 7200)
    if not wait_until(lambda: has_status(401), 30):
        raise SetupError("the token did not expire")
    set_clock_offset(cluster.directory, 7200 if IS_CONTROL else 0)
    if wait_until(lambda: has_status(200), 20):
        return "the expired token reads again"


run_reproducer(find_violation, voter_count=1, replica_count=0)
