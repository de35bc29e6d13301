#!/usr/bin/env python3
# One of a feed's 100,000 host names has a space, so its transaction is withheld. A later transaction that blocks 50
# unrelated hosts is withheld too, because 50 x 100,000 exceeds maxComparisonCount.
# Expected: HAProxy blocks those hosts. --control blocks 40.
from lib.namespace_cluster import wait_until
from lib.proxies import IS_CONTROL, PROXY_PORT, run_reproducer, send_http

RENDER = ("--prefix", "hosts/", "--format", "haproxy-map", "--output", "hosts.map", "--allow-empty")


def find_violation(cluster):
    cluster.run_epilog("render", *RENDER, "--once", nodes="replica-1")
    cluster.start_haproxy("http-request deny if { req.hdr(host),map_str(DIRECTORY/hosts.map) -m found }")
    cluster.start_render(*RENDER, *cluster.HAPROXY_SOCKET)
    cluster.write_file("feed.yaml", "".join(f"feed-{i}.test: feed\n" for i in range(100_000)) + "bad name.test: feed\n")
    cluster.run_epilog("import", "--prefix", "hosts/", "feed.yaml", "--wait", check=False)
    cluster.write_file("urgent.yaml", "".join(f"attack-{i}.example: urgent\n" for i in range(40 if IS_CONTROL else 50)))
    cluster.run_epilog("import", "--prefix", "hosts/", "urgent.yaml")
    if not wait_until(lambda: send_http(PROXY_PORT, headers={"Host": "attack-1.example"}).status == 403, 15):
        return "HAProxy admits attack-1.example 15 s after its valid block"


run_reproducer(find_violation)
