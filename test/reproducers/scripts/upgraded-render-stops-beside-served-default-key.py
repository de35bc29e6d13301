#!/usr/bin/env python3
# A template renders an nginx map, and the store has the key "default", which the released render serves as the map's
# default. After the upgrade render installs no change at all, so a later block never reaches nginx.
# Expected: the block is installed. --control names that key "fallback".
import signal

from lib.namespace_cluster import wait_until
from lib.proxies import IS_CONTROL, run_reproducer
from lib.releases import build_release

RELEASED_BINARY = build_release("40c47cac")
TEMPLATE = "map $host $action {\n{{range .Items}}    {{nginx .Key}} {{nginx .Value}};\n{{end}}}\n"
RENDER = ("--prefix", "hosts/", "--template", "hosts.tmpl", "--output", "hosts.map")


def find_violation(cluster):
    new_binary, cluster.binary = cluster.binary, RELEASED_BINARY
    cluster.write_file("hosts.tmpl", TEMPLATE)
    cluster.run_epilog("put", "hosts/shop.test", "allow")
    cluster.run_epilog("put", "hosts/fallback" if IS_CONTROL else "hosts/default", "allow", "--wait")
    cluster.start_render(*RENDER)
    cluster.run_epilog("put", "hosts/first.test", "deny", "--wait")
    cluster.stop_process("render", signal.SIGTERM)
    cluster.binary = new_binary
    cluster.start_render(*RENDER)
    cluster.run_epilog("put", "hosts/evil.test", "deny")
    if not wait_until(lambda: "evil.test" in cluster.read_file("hosts.map"), 6):
        return f"the block is not installed: {cluster.read_file('render.log')[-400:]}"


run_reproducer(find_violation)
