#!/usr/bin/env python3
# One of a feed's 200,000 host names has a space, so its transaction is withheld. 5,000 unrelated keys then expire, and
# render compares each of them with every withheld key. A block that follows waits for all of that.
# Expected: HAProxy has the block within 3 s. --control imports the feed without that name.
import time

from lib.namespace_cluster import wait_until
from lib.proxies import IS_CONTROL, PROXY_PORT, require_condition, run_reproducer, send_http

RENDER = ("--prefix", "hosts/", "--format", "haproxy-map", "--output", "hosts.map", "--allow-empty")


def find_violation(cluster):
    cluster.run_epilog("render", *RENDER, "--once", nodes="replica-1")
    cluster.start_haproxy("http-request deny if { req.hdr(host),map_str(DIRECTORY/hosts.map) -m found }")
    cluster.start_render(*RENDER, *cluster.HAPROXY_SOCKET)
    cluster.write_file("temporary.yaml", "".join(f"attack-{i}.example: temporary\n" for i in range(5000)))
    cluster.write_file("feed.yaml", "".join(f"feed-{i}.test: feed\n" for i in range(200_000)) + ("" if IS_CONTROL else "bad name.test: feed\n"))
    cluster.run_epilog("import", "--prefix", "hosts/", "temporary.yaml", "--ttl", "12s", "--wait")
    cluster.run_epilog("import", "--prefix", "hosts/", "feed.yaml", "--wait", check=False)
    require_condition(lambda: cluster.deployment.send_request("replica-1", "GET", "/v1/kv/hosts/attack-999.example")[0] == 404, 30, "the keys expire")
    cluster.run_epilog("put", "hosts/urgent.example", "urgent")
    start = time.monotonic()
    wait_until(lambda: send_http(PROXY_PORT, headers={"Host": "urgent.example"}).status == 403, 90)
    print(f"the block took {time.monotonic() - start:.1f} s")
    if time.monotonic() - start > 3:
        return f"HAProxy lacked the block for {time.monotonic() - start:.1f} s"


run_reproducer(find_violation)
