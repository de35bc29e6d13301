#!/usr/bin/env python3
# nginx reloads while its node restarts, as in a host's upgrade. The node returns, and --wait confirms a block. A
# connection from before the reload then sends its request, in a phase that can wait, beside a healthy node.
# Expected (nginx-lua.md, Reloads): get_rules first fetches the newer changes, so 403.
# --control reloads after the node has returned.
import signal
import socket
import time

from lib.proxies import IS_CONTROL, PROXY_PORT, Cluster, get_proxy_body, get_proxy_status, require_condition, run_reproducer

ADDRESS = "127.0.1.1"


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_epilog("put", "edge/routes/shop.test", "pool-a", "--wait")
    token = cluster.create_token("servers", "--join", "replica-1")
    cluster.start_follower("server-1", token, "replica-1")
    nginx = cluster.start_lua_nginx("server-1")
    require_condition(lambda: get_proxy_body() == "pool-a", 10, "nginx serves pool-a")
    with socket.create_connection(("127.0.0.1", PROXY_PORT), source_address=(ADDRESS, 0)) as connection:
        time.sleep(0.5)
        cluster.stop_process("server-1", signal.SIGTERM)
        time.sleep(1)
        if not IS_CONTROL:
            nginx.send_signal(signal.SIGHUP)
        time.sleep(1)
        cluster.start_follower("server-1", token, "replica-1")
        time.sleep(3)
        if IS_CONTROL:
            nginx.send_signal(signal.SIGHUP)
        time.sleep(3)
        cluster.run_epilog("put", f"edge/block/{ADDRESS}", "abuse", "--wait")
        require_condition(lambda: get_proxy_status(ADDRESS) == 403, 1, "a new connection is blocked")
        time.sleep(3)
        start = time.monotonic()
        connection.sendall(b"GET / HTTP/1.1\r\nHost: shop.test\r\n\r\n")
        status_line = connection.recv(4096).split(b"\r\n")[0].decode()
    description = f"{status_line} after {time.monotonic() - start:.3f} s"
    print(description)
    return None if " 403 " in status_line else f"3 s after --wait confirmed the block, its request got {description}"


run_reproducer(find_violation)
