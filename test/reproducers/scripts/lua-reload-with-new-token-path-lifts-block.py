#!/usr/bin/env python3
# As nginx-reload-returns-lua-rules-to-older-index, but the reload has a reason: token_file has a new path. The new
# workers look for another cache file, scan the stale first endpoint, and lift the block.
# Expected: rules never go back to an older index. --control keeps the path.
import time

from lib.proxies import IS_CONTROL, get_proxy_body, get_proxy_status, require_condition, run_reproducer


def find_violation(cluster):
    cluster.run_epilog("put", "edge/routes/shop.test", "pool-a", "--wait")
    cluster.start_lua_nginx("replica-1,replica-2", 'site = "replica-1",')
    require_condition(lambda: get_proxy_body() == "pool-a", 10, "nginx serves pool-a")
    cluster.isolate_node("replica-1")
    cluster.run_epilog("put", "edge/block/127.0.1.1", "abuse")
    require_condition(lambda: get_proxy_status("127.0.1.1") == 403, 20, "nginx gets the block from replica-2")
    cluster.deployment.kill_node("voter-1")
    time.sleep(5)
    if not IS_CONTROL:
        cluster.write_file("second.token", cluster.read_file("nginx.token"))
        cluster.write_file("nginx.conf", cluster.read_file("nginx.conf").replace("nginx.token", "second.token"))
    cluster.reload_nginx()
    statuses = [time.sleep(0.5) or get_proxy_status("127.0.1.1") for _ in range(16)]
    if 200 in statuses:
        return f"nginx admitted {statuses.count(200)} of 16 requests of the blocked address after the reload"


run_reproducer(find_violation, replica_count=2)
