#!/usr/bin/env python3
# A connection that was opened before a reload sends its request after --wait has confirmed a block. The old worker
# cannot fetch the change: its node is paused or, with --set-phase, the lookup is in set_by_lua.
# Expected: no admission of the blocked address. --control omits the pause, or with --set-phase the reload.
import signal
import socket
import sys
import time

from lib.proxies import IS_CONTROL, PROXY_PORT, Cluster, get_proxy_body, get_proxy_status, require_condition, run_reproducer

ADDRESS = "127.0.1.1"
USES_SET_PHASE = "--set-phase" in sys.argv
SET_PHASE = """location / { set_by_lua_block $is_blocked {
    return require("epilog").get_rules("edge/"):match_cidr("edge/block/", ngx.var.remote_addr) and "1" or "0" }
    if ($is_blocked) { return 403; } return 200 pool-a; } location /unused {"""


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_epilog("put", "edge/routes/shop.test", "pool-a", "--wait")
    cluster.start_follower("server-1", cluster.create_token("servers", "--join", "replica-1"), "replica-1")
    cluster.start_lua_nginx("server-1")
    require_condition(lambda: get_proxy_body() == "pool-a", 10, "nginx serves pool-a")
    if USES_SET_PHASE:
        cluster.write_file("nginx.conf", cluster.read_file("nginx.conf").replace("location / {", SET_PHASE))
        cluster.reload_nginx()
        require_condition(lambda: get_proxy_body() == "pool-a", 10, "nginx serves pool-a")
    with socket.create_connection(("127.0.0.1", PROXY_PORT), source_address=(ADDRESS, 0)) as connection:
        time.sleep(0.5)
        if not (IS_CONTROL and USES_SET_PHASE):
            cluster.processes["nginx"].send_signal(signal.SIGHUP)
        time.sleep(3)
        cluster.run_epilog("put", f"edge/block/{ADDRESS}", "abuse", "--wait")
        require_condition(lambda: get_proxy_status(ADDRESS) == 403, 1, "a new connection is blocked")
        time.sleep(2)
        if not (IS_CONTROL or USES_SET_PHASE):
            cluster.processes["server-1"].send_signal(signal.SIGSTOP)
        start = time.monotonic()
        connection.sendall(b"GET / HTTP/1.1\r\nHost: shop.test\r\n\r\n")
        status_line = connection.recv(4096).split(b"\r\n")[0].decode()
    description = f"{status_line} after {time.monotonic() - start:.2f} s"
    print(description)
    return f"a request from the confirmed blocked address got {description}" if " 200 " in status_line else None


run_reproducer(find_violation)
