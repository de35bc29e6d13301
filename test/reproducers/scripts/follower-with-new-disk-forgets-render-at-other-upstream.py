#!/usr/bin/env python3
# A server's render has crashed, so --wait fails. Its follower then crashes and returns under its name with an empty data
# directory, at the site's other replica, as behind a load balancer. Only that upstream is asked for its files, so the
# registration is lost, and --wait passes while nginx keeps the old route.
# Expected: the follower continues "with the files that were rendered there". --control returns to the same upstream.
import shutil
import time

from lib.proxies import IS_CONTROL, get_proxy_body, run_reproducer


def find_violation(cluster):
    cluster.run_epilog("site", "label", "replica-2", "site=replica-1")
    cluster.run_epilog("put", "routes/shop.test", "pool-a")
    token = cluster.create_token("servers", "--join", "replica-1")
    cluster.start_follower("server-1", token, "replica-1")
    cluster.start_routes_recipe("server-1")
    cluster.run_epilog("put", "routes/shop.test", "pool-b", "--wait")
    time.sleep(5)
    cluster.stop_process("render")
    cluster.stop_process("server-1")
    shutil.rmtree(cluster.directory / "server-1")
    cluster.start_follower("server-1", token, "replica-1" if IS_CONTROL else "replica-2")
    result = cluster.run_epilog("put", "routes/shop.test", "pool-c", "--wait", "--timeout", "20s", check=False)
    if result.returncode == 0 and get_proxy_body() != "pool-c":
        return f"--wait passed for pool-c, and nginx serves {get_proxy_body()}"


run_reproducer(find_violation, replica_count=2)
