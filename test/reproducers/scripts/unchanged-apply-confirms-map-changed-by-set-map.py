#!/usr/bin/env python3
# Someone changes a value in HAProxy's running map with `set map`. The operator applies the unchanged rules with --wait
# to undo that. Expected (render.md): render reads the map back before it confirms a write, "even of an unchanged value".
# --control uses `put --wait` of the stored value instead.
import json
import time

from lib.proxies import IS_CONTROL, Cluster, SetupError, get_proxy_body, run_reproducer

RENDER = ("--prefix", "hosts/", "--format", "haproxy-map", "--output", "hosts.map")
RULE = 'http-request return status 200 content-type text/plain lf-string "%[req.hdr(host),map(DIRECTORY/hosts.map)]"'


def find_violation(cluster: Cluster) -> str | None:
    cluster.write_file("rules.json", json.dumps({f"h{i}.test": "pool-a" for i in range(200_000)} | {"shop.test": "pool-a"}))
    apply = ("apply", "--prefix", "hosts/", "rules.json", "--yes", "--wait")
    cluster.run_epilog(*apply)
    cluster.run_epilog("render", *RENDER, "--once", nodes="replica-1", quiet=True)
    cluster.start_haproxy(RULE)
    cluster.start_render(*RENDER, *cluster.HAPROXY_SOCKET)
    cluster.run_epilog("put", "hosts/shop.test", "pool-a", "--wait")
    time.sleep(1)
    cluster.send_haproxy_command(f"set map {cluster.directory}/hosts.map shop.test pool-x")
    if get_proxy_body() != "pool-x":
        raise SetupError("HAProxy does not serve the value of `set map`")
    cluster.run_epilog(*(("put", "hosts/shop.test", "pool-a", "--wait") if IS_CONTROL else apply))
    start = time.monotonic()
    if get_proxy_body() == "pool-a":
        return None
    while get_proxy_body() != "pool-a" and time.monotonic() - start < 40:
        time.sleep(0.1)
    return f"HAProxy served pool-x for {time.monotonic() - start:.1f} s after --wait had confirmed pool-a"


run_reproducer(find_violation)
