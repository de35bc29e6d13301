#!/usr/bin/env python3
# A "deny" entry is withheld. A later "allow" entry matches the same request, but neither key contains the other, so it
# passes. HAProxy then allows a request that every version of the store denies.
# The default is haproxy-map with map_dir; --networks uses a template of networks with map_ip.
# Expected: 403. --control makes the "deny" entry renderable.
import sys
import time

from lib.proxies import IS_CONTROL, PROXY_PORT, require_condition, run_reproducer, send_http

if "--networks" in sys.argv:
    FORMAT, LOOKUP = ("--template", "rules.tmpl"), "src,map_ip"
    ENTRIES = [("192.0.2.1", '{"action":"allow"}'), ("127.0.1.0/24", '{"action":"deny"}' if IS_CONTROL else "deny"), ("127.0.0.0/8", '{"action":"allow"}')]
else:
    FORMAT, LOOKUP = ("--format", "haproxy-map"), "path,url_dec,map_dir"
    ENTRIES = [("static", "allow"), ("board-minutes" if IS_CONTROL else "board minutes", "deny"), ("files", "allow")]
PATH = "/files/board-minutes/a.pdf" if IS_CONTROL else "/files/board%20minutes/a.pdf"
RENDER = ("--prefix", "rules/", *FORMAT, "--output", "rules.map")


def get_status():
    return send_http(PROXY_PORT, PATH, source="127.0.1.1").status


def find_violation(cluster):
    cluster.write_file("rules.tmpl", "{{range .Items}}{{.Key}} {{(fromJSON .Value).action}}\n{{end}}")
    cluster.run_epilog("put", "rules/" + ENTRIES[0][0], ENTRIES[0][1], "--wait")
    cluster.run_epilog("render", *RENDER, "--once", nodes="replica-1")
    haproxy = cluster.start_haproxy(f"http-request deny unless {{ {LOOKUP}(DIRECTORY/rules.map) -m str allow }}")
    cluster.start_render(*RENDER, "--reload", f"kill -USR2 {haproxy.pid}")
    require_condition(lambda: get_status() == 403, 5, "HAProxy denies the request")
    for key, value in ENTRIES[1:]:
        cluster.run_epilog("put", "rules/" + key, value, "--wait", check=False)
    time.sleep(3)
    if get_status() == 200:
        return "HAProxy allows a request that no version of the store allows"


run_reproducer(find_violation)
