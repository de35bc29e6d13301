#!/usr/bin/env python3
# Two instances of nginx on one host have one prefix directory (nginx -c FILE) and site = "-". One follows production, and
# one a test cluster. Production's nginx reloads while its node is down, and serves the test cluster's rules.
# Expected: production's rules, or an error. --control does not start the second instance.
import re
import signal
import subprocess
import time

from lib.proxies import IS_CONTROL, PROXY_PORT, get_proxy_body, get_proxy_status, require_condition, run_reproducer, send_http

TEST_PORT = 15100


def find_violation(cluster):
    cluster.run_epilog("put", "edge/routes/shop.test", "production-pool")
    cluster.run_epilog("put", "edge/block/127.0.1.1", "abuse", "--wait")
    cluster.start_lua_nginx("replica-1", 'site = "-",')
    require_condition(lambda: get_proxy_body() == "production-pool", 10, "nginx serves production")
    if not IS_CONTROL:
        cluster.start_process("dev", cluster.binary, "dev", "--voters", 1, "--replicas", 0, "--base-port", TEST_PORT)
        put = [cluster.binary, "put", "edge/routes/shop.test", "test-pool"]
        require_condition(lambda: subprocess.run(put, cwd=cluster.directory, capture_output=True).returncode == 0, 20, "the test cluster accepts a put")
        print(cluster.read_file("dev.log"))
        endpoint = re.search(r"127.0.0.1:\d+", cluster.read_file("dev.log"))[0]
        lines = cluster.read_file("nginx.conf").replace(f":{PROXY_PORT}", ":8081").replace("nginx.pid", "test.pid")
        lines = lines.replace(cluster.get_endpoint("replica-1"), endpoint).replace(f'token_file = "{cluster.directory}/nginx.token",', "")
        cluster.start_process("test-nginx", "nginx", "-p", cluster.directory, "-e", "test-error.log", "-c", cluster.write_file("test.conf", lines))
        require_condition(lambda: send_http(8081, headers={"Host": "shop.test"}).body == "test-pool", 10, "the second nginx serves the test cluster")
    time.sleep(2)
    cluster.deployment.kill_node("replica-1")
    cluster.reload_nginx()
    body, status = get_proxy_body(), get_proxy_status("127.0.1.1")
    if not IS_CONTROL:
        cluster.stop_process("dev", signal.SIGTERM)
    if body == "test-pool" or status == 200:
        return f"production's nginx routes to {body}, and answers {status} to a blocked address"


run_reproducer(find_violation)
