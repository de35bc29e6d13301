#!/usr/bin/env python3
# A server's follower is stopped with SIGTERM, as by `systemctl stop`, while its render and nginx keep running. The
# follower's registration ends, and with it that of the file, although render has no --ephemeral. `put --wait` then
# passes, and nginx keeps the old route.
# Expected: --wait fails until each registered render confirms. --control leaves the follower running.
import signal
import time

from lib.proxies import IS_CONTROL, get_proxy_body, run_reproducer


def find_violation(cluster):
    cluster.run_epilog("put", "routes/shop.test", "pool-a")
    token = cluster.create_token("servers", "--join", "replica-1")
    cluster.start_follower("server-1", token, "replica-1")
    cluster.start_routes_recipe("server-1")
    cluster.run_epilog("put", "routes/shop.test", "pool-b", "--wait")
    if not IS_CONTROL:
        cluster.stop_process("server-1", signal.SIGTERM)
    result = cluster.run_epilog("put", "routes/shop.test", "pool-c", "--wait", "--timeout", "15s", check=False)
    time.sleep(12)
    status_result = cluster.run_epilog("status", "--stale", check=False)
    if result.returncode == 0 and get_proxy_body() != "pool-c":
        return f"--wait passed for pool-c, status --stale exits with {status_result.returncode}, and nginx serves {get_proxy_body()} 12 s later"


run_reproducer(find_violation)
