#!/usr/bin/env python3
# A template renders a blocklist whose values are JSON. One entry, 127.0.1.15, has a value that is not JSON. A later,
# valid block of 127.0.1.1 never reaches nginx, because its key is a substring of the other one.
# Expected: nginx blocks 127.0.1.1. --control puts the invalid value at 127.0.1.25.
from lib.namespace_cluster import wait_until
from lib.proxies import IS_CONTROL, PROXY_PORT, get_proxy_status, run_reproducer

TEMPLATE = 'geo $action { default allow;\n{{range .Items}}{{.Key}} {{(fromJSON .Value).action}};\n{{end}}}\n'
RENDER = ("--prefix", "block/", "--template", "block.tmpl", "--output", "block.geo")


def find_violation(cluster):
    cluster.write_file("block.tmpl", TEMPLATE)
    cluster.run_epilog("put", "block/192.0.2.1", '{"action":"deny"}', "--wait")
    cluster.run_epilog("render", *RENDER, "--once", nodes="replica-1")
    cluster.start_nginx(f"include block.geo; server {{ listen 127.0.0.1:{PROXY_PORT}; if ($action = deny) {{ return 403; }} return 200; }}")
    cluster.start_render(*RENDER, "--reload", cluster.NGINX_RELOAD)
    cluster.run_epilog("put", "block/127.0.1.25" if IS_CONTROL else "block/127.0.1.15", "deny", "--wait", check=False)
    cluster.run_epilog("put", "block/127.0.1.1", '{"action":"deny"}')
    if not wait_until(lambda: get_proxy_status("127.0.1.1") == 403, 12):
        return "nginx admits 127.0.1.1 12 s after its valid block"


run_reproducer(find_violation)
