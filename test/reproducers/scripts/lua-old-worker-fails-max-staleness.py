#!/usr/bin/env python3
# nginx has max_staleness = 6. A connection from before a reload sends its request 9 s later. The node is healthy, and
# the cluster has had no write since. Expected (nginx-lua.md, Reloads): get_rules asks the node first, so 200.
# --control makes one write after the reload.
import signal
import socket
import time

from lib.proxies import IS_CONTROL, PROXY_PORT, Cluster, get_proxy_body, require_condition, run_reproducer


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_epilog("put", "edge/routes/shop.test", "pool-a", "--wait")
    nginx = cluster.start_lua_nginx("replica-1", "max_staleness = 6,")
    require_condition(lambda: get_proxy_body() == "pool-a", 10, "nginx serves pool-a")
    with socket.create_connection(("127.0.0.1", PROXY_PORT)) as connection:
        time.sleep(3)
        nginx.send_signal(signal.SIGHUP)
        time.sleep(5)
        if IS_CONTROL:
            cluster.put_value("edge/routes/api.test", "pool-b")
        time.sleep(4)
        connection.sendall(b"GET / HTTP/1.1\r\nHost: shop.test\r\n\r\n")
        status_line = connection.recv(4096).split(b"\r\n")[0].decode()
    print(cluster.read_file("error.log")[:500])
    return None if " 200 " in status_line else f"the old worker has current rules, but answers {status_line}"


run_reproducer(find_violation)
