#!/usr/bin/env python3
# nginx is stopped, a block is confirmed at every node, and nginx starts while its first endpoint hangs. The waiting
# requests get the cache from before the stop, although the second endpoint is current and has not been asked.
# With --stale, the only endpoint has the block but has lost the voters, and the cache is served during its scan.
# Expected: the address is never admitted, as with the released module. --control deletes the cache.
import shutil
import signal
import sys
import time

from lib.proxies import IS_CONTROL, get_proxy_body, get_proxy_status, require_condition, run_reproducer

IS_STALE = "--stale" in sys.argv


def find_violation(cluster):
    nodes = "replica-1" if IS_STALE else "replica-1,replica-2"
    cluster.import_addresses("edge/block/", 100_000)
    cluster.run_epilog("put", "edge/routes/shop.test", "pool-a", "--wait")
    cluster.start_lua_nginx(nodes, 'site = "replica-1",')
    require_condition(lambda: get_proxy_body() == "pool-a", 10, "nginx serves pool-a")
    time.sleep(2)
    cluster.stop_process("nginx", signal.SIGTERM)
    cluster.run_epilog("put", "edge/block/127.0.1.1", "abuse", "--wait")
    if IS_CONTROL:
        shutil.rmtree(cluster.directory / "epilog-rules-0")
    if IS_STALE:
        cluster.deployment.kill_node("voter-1")
        time.sleep(5)
    else:
        cluster.deployment.processes["replica-1"].send_signal(signal.SIGSTOP)
    cluster.start_process("nginx", "nginx", "-p", cluster.directory, "-e", "error.log", "-c", "nginx.conf")
    statuses = []
    require_condition(lambda: statuses.append(get_proxy_status("127.0.1.1")) or 403 in statuses, 30, "nginx has the block")
    if 200 in statuses:
        return f"nginx admitted {statuses.count(200)} requests of an address whose block preceded its start"


run_reproducer(find_violation, replica_count=2)
