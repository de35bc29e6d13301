#!/usr/bin/env python3
# `nginx -s reload` exits with 0 although the master then rejects the configuration, here for a port that is in use.
# Without --probe, `put --wait` exits with 0 while nginx keeps the old route.
# Expected: --wait fails, or render refuses --reload without a proof. --control leaves the port free.
import socket
import time

from lib.proxies import IS_CONTROL, get_proxy_body, run_reproducer


def find_violation(cluster):
    cluster.run_epilog("put", "routes/shop.test", "pool-a", "--wait")
    if cluster.start_routes_recipe(flags=("--reload", cluster.NGINX_RELOAD)).poll() is not None:
        return None
    time.sleep(2)
    with socket.create_server(("127.0.0.1", 8091 if IS_CONTROL else 8090)):
        cluster.write_nginx_configuration(cluster.ROUTES_NGINX + "server { listen 127.0.0.1:8090; }")
        result = cluster.run_epilog("put", "routes/shop.test", "pool-b", "--wait", "--timeout", "10s", check=False)
        time.sleep(8)
        if result.returncode == 0 and get_proxy_body() != "pool-b":
            return f"--wait exited with 0, and nginx serves {get_proxy_body()} 8 s later, expected pool-b"


run_reproducer(find_violation)
