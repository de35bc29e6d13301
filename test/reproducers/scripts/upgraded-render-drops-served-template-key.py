#!/usr/bin/env python3
# A template renders an nginx map of blocked hosts. "proxy" is an ordinary key of a map, and the released render serves it.
# The upgraded render takes it for a parameter of geo, deletes it from the file and reloads nginx, without any write.
# Expected: the host stays blocked. --control blocks the host "cache".
import signal

from lib.namespace_cluster import wait_until
from lib.proxies import IS_CONTROL, PROXY_PORT, require_condition, run_reproducer, send_http
from lib.releases import build_release

RELEASED_BINARY = build_release("40c47cac")
TEMPLATE = "map $host $action {\n    default allow;\n{{range .Items}}    {{nginx .Key}} {{nginx .Value}};\n{{end}}}\n"
RENDER = ("--prefix", "hosts/", "--template", "hosts.tmpl", "--output", "hosts.map")
HOST = "cache" if IS_CONTROL else "proxy"


def get_status():
    return send_http(PROXY_PORT, headers={"Host": HOST}).status


def find_violation(cluster):
    new_binary, cluster.binary = cluster.binary, RELEASED_BINARY
    cluster.write_file("hosts.tmpl", TEMPLATE)
    cluster.run_epilog("put", "hosts/shop.test", "allow", "--wait")
    cluster.run_epilog("render", *RENDER, "--once", nodes="replica-1")
    cluster.start_nginx(f"include hosts.map; server {{ listen 127.0.0.1:{PROXY_PORT}; if ($action = deny) {{ return 403; }} return 200; }}")
    cluster.start_render(*RENDER, "--reload", cluster.NGINX_RELOAD)
    cluster.run_epilog("put", f"hosts/{HOST}", "deny", "--wait")
    require_condition(lambda: get_status() == 403 and len(cluster.list_nginx_workers()) == 1, 10, "only the new worker is left")
    cluster.stop_process("render", signal.SIGTERM)
    cluster.binary = new_binary
    cluster.start_render(*RENDER, "--reload", cluster.NGINX_RELOAD)
    if wait_until(lambda: get_status() == 200, 6):
        return f"nginx admits the host {HOST}, whose block --wait had confirmed; the file is {cluster.read_file('hosts.map')!r}"


run_reproducer(find_violation)
