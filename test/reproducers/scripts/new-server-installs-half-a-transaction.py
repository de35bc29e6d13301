#!/usr/bin/env python3
# One apply replaces the block of /files/ by that of a narrower path with a space. A running render withholds it. A new
# server's render omits only that entry, so its HAProxy allows a path that both versions deny.
# Expected: no such file is written. --control renders the first version before the apply.
from lib.proxies import IS_CONTROL, PROXY_PORT, run_reproducer, send_http

RENDER = ("render", "--prefix", "paths/", "--format", "haproxy-map", "--output", "paths.map", "--once")


def find_violation(cluster):
    cluster.run_epilog("apply", "--prefix", "paths/", cluster.write_file("v1.yaml", "/admin/: deny\n/files/: deny\n"), "--wait")
    if IS_CONTROL:
        cluster.run_epilog(*RENDER)
    cluster.run_epilog("apply", "--prefix", "paths/", cluster.write_file("v2.yaml", "/admin/: deny\n/files/board minutes/: deny\n"), "--yes")
    cluster.run_epilog(*RENDER, check=False)
    if (cluster.directory / "paths.map").exists():
        cluster.start_haproxy("http-request deny if { path,url_dec,map_beg(DIRECTORY/paths.map) -m str deny }")
        if send_http(PROXY_PORT, "/files/board%20minutes/a.pdf").status == 200:
            return "HAProxy allows /files/board minutes/a.pdf, which both versions deny"


run_reproducer(find_violation)
