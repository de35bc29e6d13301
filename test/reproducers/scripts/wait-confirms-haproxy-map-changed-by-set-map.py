#!/usr/bin/env python3
# After `set map` on HAProxy's admin socket, the running map differs from the store. `render --haproxy-socket` never
# notices, and a later put of the published value passes --wait while HAProxy serves the other one.
# Expected: HAProxy serves the published value once --wait has passed. --control sends no `set map`.
import time

from lib.proxies import IS_CONTROL, get_proxy_body, run_reproducer

RENDER = ("--prefix", "hosts/", "--format", "haproxy-map", "--output", "hosts.map")


def find_violation(cluster):
    cluster.run_epilog("put", "hosts/shop.test", "pool-a", "--wait")
    cluster.run_epilog("render", *RENDER, "--once", nodes="replica-1")
    cluster.start_haproxy("http-request return content-type text/plain lf-string %[req.hdr(host),map(DIRECTORY/hosts.map,none)]")
    cluster.start_render(*RENDER, *cluster.HAPROXY_SOCKET)
    cluster.run_epilog("put", "hosts/api.test", "pool-a", "--wait")
    if not IS_CONTROL:
        cluster.send_haproxy_command(f"set map {cluster.directory}/hosts.map shop.test maintenance")
    time.sleep(30)
    result = cluster.run_epilog("put", "hosts/shop.test", "pool-a", "--wait", check=False)
    if result.returncode == 0 and get_proxy_body() != "pool-a":
        return f"--wait confirmed pool-a 30 s after `set map`, and HAProxy serves {get_proxy_body()}"


run_reproducer(find_violation)
